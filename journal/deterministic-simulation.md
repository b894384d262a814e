# Deterministic simulation of whole replicas

## Problem

The consensus simulator checks Raft alone. The promises also depend on the blob rules, ledger time, the
scheduler and the state machine, and their failures need coincidences of a few milliseconds. Real
processes meet too few of those, and cannot replay one.

## Design

`tests/deterministic/` is a second host of the production `ReplicaCore`. The seed decides
every delay, fault, nonce and draw. A run has 9 s of faults on 1, 3 or 5 replicas, with four contributor
devices, two validators and an operator. Then everything heals, and the run requires a new version, every
turn settled, and the whole log and all blobs on every replica.

| Option | Why not, or why |
|---|---|
| The real runtime and HTTP handlers on a virtual event loop | It covers more code, but threads, SQLite and TLS would each need a substitute. Not built. |
| **The core, with a host that repeats the handlers' few calls** | Chosen: 59 ms of CPU per seed. The runtime, repair and handlers are left to the tests on real processes. |

For speed, ticks and consensus heartbeats are 200 ms apart, delays are multiples of 10 ms so that inputs
share one `advance`, a blob is only its reference, and signatures are constants. Their gains were not
measured separately.

Half of the faults wait for a critical moment: a stored blob, a proposed submission, an acknowledgment or
the end of a window. At most a minority of replicas has lost data that is not yet repaired.

The checkers import neither the ledger nor the scheduler. Three of them need a tolerance or an assumption:

- **Durability** is checked at every commit. A copy that a fault destroys after the proposal still
  counts, and so does a corrupt copy that nobody has read yet, since no protocol can notice either in time.
- **Ledger time** may exceed the time with a majority by one step of 250 ms per outage, plus 700 ms by
  which the clock can trail and then catch up.
- **An honest holder** must never forfeit anything. Her own link never loses two replies in a row, and an
  outage cuts a replica off from all clients. The leader cannot tell a holder who alone is cut off from one
  who left.

## Results

    python -m tests.deterministic.simulator --seed-count 100000 --jobs 10

At commit b174ad9, on 10 cores of a shared AMD EPYC machine: **0 of 100,000 seeds failed**, in 590 s.
Seeds below 8,000 had been used to find the bugs below. The same seeds were run again at commit 73fc01a,
after the fee rules and the fixes of the promise check, and again none failed. Neither did 106,000 new
seeds at f95fb6e. The counts are of the first run.

| Covered | Count |
|---|---|
| Clusters of 1 / 3 / 5 replicas | 12,500 / 62,500 / 25,000 |
| Simulated time | 381 hours |
| Ledger entries | 5,719,023 |
| Faults of 19 kinds | 837,602 |
| Power losses of all machines | 41,585 |
| Old or empty disks, logs and blob stores | 136,318 |
| Lost or corrupt blobs | 93,969 |
| Replacements | 18,614 |
| Versions, and those accepted during the fault phase | 485,704 and 357,500 |
| Turns paid / superseded / abandoned | 443,212 / 122,478 / 46,615 |
| Turns voided / rejected / overturned | 33,529 / 28,809 / 18,963 |

Defective builds, each with `--seed-count 500 --mutant NAME`:

| Mutant | Failing seeds | Violation |
|---|---|---|
| `pay_before_window_closes` | 493 | `early_payment` |
| `disable_blob_gating` | 266 | `not_durable` |
| `serve_before_catching_up` | 233 | `stale_read` |
| `accept_sibling_versions` | 155 | `lineage` |
| `refund_rejected_turns` | 131 | `wrong_settlement` |
| `disable_recovery` | 26 | `fork`, or an invariant of consensus |
| `disable_acknowledgment_limit` | 17 | `no_progress`, `not_durable` |
| `count_time_without_quorum` | 16 | `fast_clock` |
| `ignore_failed_repairs` | 10 | `no_progress` |
| `ignore_disruptions` | 5 | `honest_loss` |

The first version of `ignore_disruptions` survived 320 seeds. It removed only one of two rules that void a
turn, and honest turns were shorter than a lease. It now removes both, and a tenth of honest turns outlast
a lease.

## Bugs

**A lost blob of an uncommitted entry stopped the ledger** (4 of 200 seeds). The only replica with the
entry could not vote, and a cold start needs every vote. The first idea was to truncate the log and
restart as an old disk, which needs a new node and a definite answer from every peer. The fix changes no
disk: after a failed fetch, the replica votes like an old disk that ends at its commit index. That vote
counts only in a unanimous quorum, whose intact majority protects every commit, and the new leader
overwrites the entry. Safety does not depend on why the fetch failed. If the entry is known to be
committed, the replica still abstains.

**Answers went backward across a restart** (4 of 200 seeds). A replica served as soon as it had reached the
commit index of any request, which a delayed request or a new leader understates. It now waits for a
request that names its own boot nonce, and for a committed entry of that leader's term. It also applies
nothing until its term is durable. Serving only the durable log would be simpler, but a leader with a hung
disk would then stop the network while its followers can commit.

**An honest holder paid for a client outage** (2 of 1,600 seeds). The turn was voided only if the leader
was still without polls at the expiry. If another contributor's poll came first, she paid the fee. Any
silence of half a lease since the assignment now voids the turn.

**An honest holder paid before she could name her turn** (1 of 8,000 seeds). Only a poll with the
`turn_id` renewed the lease, and short outages delayed the reply that carries it. Renewing on her first poll
alone left the same seed failing. All her polls now count until one names the turn.

The following were found by reading, and have directed tests.

**Catching up decoded each entry about 120 times.** Retransmissions were decoded again, and a pipelined
request displaced the held one. For an empty disk, 3,100 entries and 1,024 blobs, decodes fell from 372,650
to 6,466. The simulated time stayed at 11 s, which the blob transfers determine. Releasing the held request
after each blob was rejected without a measurement: every partial acceptance makes the leader send its whole
window again.

**A priority ticket could lose the front of the queue.** The next turn went out before a superseded standby
had polled, and a ticket that the draw had already called was not promoted.

**A holder could grow the request queue without limit**, because her requests are urgent. A signer now has
16 urgent requests at most.

## State snapshots

The promise check found a data loss that this simulator had missed ([finding 18](promise-check.md)): its replicas
always replayed the whole log. They now run the production `StateSnapshots` and codec, so production code decides when a
snapshot is written and whether a start may use it. Garbage collection runs on the restored inventory.

- SQLite, the writing thread and the log's checksum have substitutes in memory. A write is delayed by a slow
  disk, fails on a full one, and is lost if the process ends first.
- The seed selects an interval of 3 to 40 entries and commands instead of 128. Pages have 4 items instead of 64, and
  eviction keeps one, so that a run of about 70 entries splits, evicts and loads pages.
- An old disk brings its old snapshot, an empty disk has none, and an old log meets a newer snapshot. At
  each start, the snapshot alone also loses its last write with probability 0.2, repeatedly.
- These draws have their own generator. Seeds 0 to 999 end at the same time and with the same ledger hash as
  before, so the existing tests meet the same faults.

The first version checked blob names only at a restart, and needed 455 seeds to find the defect. A failure needs a submission
that is applied during a slow write, a snapshot at that moment, and a restart before a later one. The checker therefore
also inspects the state that a snapshot would take, after every step that applies a submission. With the source
change of 2420402 reverted:

| Checks | First failing seed, from 0 | Failing seeds |
|---|---|---|
| Only the loss itself: a named blob is collected, or a commit lacks a majority of copies | 454 | 3 of 5,000 |
| The names in the restored inventory | 454 | 4 of 5,000 |
| **The names in the applied state** | 0 | 18 of 500 |

At the end of a run, the ledger state of each restored replica must also equal that of a full replay. Defective builds,
each with `--seed-count 500 --mutant NAME`:

| Mutant | Failing seeds | Violation |
|---|---|---|
| `ignore_restored_names` | 360 | `unnamed_blob` |
| `collect_restored_blobs` | 345 | `collected_blob` |
| `omit_page_deletions` | 256 | `wrong_snapshot`, `fork`, once `wrong_standby_fee` |
| `snapshot_inventory_names`, which is finding 18 | 18 | `unnamed_blob` |

A build that uses a snapshot with any log crashed with an `IndexError` at seed 5, and was not kept as a mutant.

At 58dbead, **0 of 28,000 seeds failed**, from seed 2,000,000. They wrote 1,054,159 snapshots, and 8,327 further writes
failed. Of the starts, 70,945 restored a snapshot and 4,112 discarded one that did not match the log. Rollbacks undid 18,941 writes.

Frequent snapshots add about 30% to a seed's CPU time. The suite therefore uses them in 40 of its 120 seeds and for
these four mutants, and the production limits elsewhere. The tests that use the simulator take 8% more CPU time,
measured with both versions at once on one core. With frequent snapshots in all 120 seeds, it was 15%.

## Slots

Rules 4 [replaced the holder by slots](slots.md). Two members can now have a valid result for one parent, which a prompt network
almost never shows. So a new fault delays all submissions for longer than a slot, releases them together, and often fails the leader
when it proposes the first. Copies arrive after their sender has rebased or restarted. Slots last 100 to 1,000 ms, by seed.

Faulty members also stall, never become ready, ignore their slot, or sign another parent. The checkers now allow an honest account
no loss at all. They compare each submission's signed parent and last step with the head, and each deferral with the manual's table.
They also require that a first slot is exclusive, and that two turns are accepted after the faults. Before, one revert satisfied that.

| New schedule | Demand |
|---|---|
| `hostile_members` | With 8 faulty devices, 3 honest ones and no other fault, no honest turn is abandoned, and each honest account gets a version. |
| `repeated_refusals` | Deferrals reach their limit, and the chain still recovers. Mixed faults reached only the third of the six counts. |
| `rules_upgrade` | Replicas upgrade during the faults. The earlier release is this code with other version numbers. |

The first run, of 500 new seeds from 108,000,000, **failed in one**. It had 5,186 turns, 882 races under one leader, 420 across
two, 33 reverts during a slot, 703 rebased results and 112 restarts with a saved one. No failure so far was the product's:

| False violation | Cause |
|---|---|
| `wrong_slot`, seed 108,000,440 | The host recorded a deposed leader's slots under the next term. |
| `wrong_slot`, 7 of 144 development seeds | The submission was proposed before the slot started. |
| `wrong_deferral`, 5 of 144 | A rejected turn counts as unsuccessful, and the checker did not count it. |
| `false_receipt`, 3 seeds of the new schedules | The client took the index in a `state_conflict` for a receipt. |

Fourteen mutants of the new code replace four of the deleted code, and all 38 are detected. `pay_before_window_closes` now shortens
the window, because a new invariant of the ledger stopped the old mutant before any checker saw it.
The simulator missed [F1090](bugs/F1090-ready-member-expires.md). A new leader has no slots until the first polls, so any member can
submit first then. That changes only the order of versions.

## Limits

- No fault damages a snapshot's bytes, and its table of ledger entries is not simulated. `tests/replica/test_state_snapshots.py`
  flips bits in real files.
- A power loss during a replacement can stop the ledger: a replica that has the uncommitted entry refuses the
  old process, and a cold start needs all replicas. The operator must stop the old process and then start its
  successor. While the old one runs, the successor may start only after the receipt.
- A blob that no replica holds stops the ledger if its entry is known to be committed, and always with one
  replica, until a copy is restored.
- Uploads take no simulated time, so a leader whose blob disk is full or hangs is left to the tests on real
  processes. Reading for this list showed that such a leader kept leading while no turn could succeed. It
  now resigns.
