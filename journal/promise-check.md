# The independent promise check

## Problem

Tests that are written with the code share its assumptions. This check was made independently of both,
against the promises of the design and of the manual. [docs/promises.md](../docs/promises.md)
lists them: the five numbered ones, the verifiable hash chain, idempotent requests, identical downloads,
private data, and the outside names of commands, files and routes.

## Method

A checker outside the repository imports nothing from `mirelay`. It has its own HTTP client, signatures,
entry hashes, weights hashes and books, and runs three networks at once:

| Network | Faults |
|---|---|
| `demo`, 3 replicas | An erased leader, a restart of all, a majority paused for 15 s, an old directory |
| `simulate`, 5 replicas | Those, and a killed minority, a pause past the window, flipped bits in blobs, snapshots and the log, and an erased leader beside lagging peers while the current ones are paused |
| `network init`, 3 replicas | All of those, and an undecodable submission, a challenge, a revert, damage to each running log in turn, a restored backup, a replacement, and each disk erased in turn |

Meanwhile one reader per replica polls `/v1/head` without an index, another moves between replicas with
one, and a third downloads versions. A writer sends each request to all replicas until one answers, and
two accounts compete for each voucher. The record is compared with the final ledger. Every version is
then downloaded from every replica and loaded in PyTorch, and `ledger verify` gets 11 changed files.

The first run injected 26 faults and recorded 8,839 heads and 4,022 write attempts. It found only
finding 5 and the missing dashboard. The others came from reading the code. Findings 1 to 6 were
reproduced before their fixes.

## Findings

| | Finding | Evidence | Fix |
|---|---|---|---|
| 1 | Nothing read applied log entries again. Damage to one log after another went unnoticed, and a restart of all replicas then lost accepted versions without an error. | Three logs damaged 15 s apart: every accepted version was gone | A scrubber stops the replica, and its next start recovers from its peers |
| 2 | After a crash, SQLite drops everything behind a damaged write-ahead frame. Reads never verify frames, so the scrubber alone missed it. | A scrubbed log of 2,049 entries reopened with 0 | Each pass empties the write-ahead log |
| 3 | Four accounts could stop the chain at no cost. Three hold the calls and poll rarely. The holder's silence then looks like a network fault, so her turn is voided and she is called first again. | Scheduler simulation of 6 hours, 180 s turns and 10 honest accounts: 13, 20 and 80 versions instead of 119 | No priority after two voids in a row: 91 to 107 versions in 6 seeds. This also bounds a submission that no validator can finish. |
| 4 | A flipped bit in a snapshot's `format` metadata passed verification, so that replica served a different file | Flipping each header byte in turn | The header must equal the one that the manifest determines |
| 5 | `ledger verify` accepted a line with `"reward":999` inserted before the real `"reward"` | The outside checker | Repeated keys are refused |
| 6 | After disaster recovery, a running contributor kept the lost versions under their reused numbers. She crashed, or held the wrong parent, whose child the gate rejects. | A mock network with 1, 2 and 3 new versions | She compares her records with the head when she is called |
| 7 | Damage to the blob store's format marker kept a replica from starting | The marker was compared for equality | A marker that names no version is rewritten |
| 8 | The protocol page named no message's fields, so the checker's client needed the source | | `docs/messages.md`, with a test |

The manual also omitted that a command with `--invite` stores no index, and that a refusal without a
receipt covers one attempt only. It now says both.

Wrong guesses: a segment listed 16 times does not crash a validator, garbage collection cannot remove a
blob between the append filter and the log without lowering the acknowledgment limit, and a challenge
award cannot make sponsored credits withdrawable.

In one run, a paused replica died without a message. The checker had been started from a shell that
exited during the pause, and the kernel sends SIGHUP to a stopped process whose group becomes orphaned.
Two `sleep` processes reproduced that, and 12 repetitions of the fault did not. The checker's processes
now have their own sessions.

## Were tests weakened?

The review covered the assertions, tests, seeds and limits that any commit removed from `tests/`. No
fault test was loosened, and none is skipped.

| Commit | Change | Verdict |
|---|---|---|
| 0348df6 | The audit's harmless case went from `noise` to `no-op`, and the only case of a non-finite loss became another check's | Weaker. Both are restored, except noise on the autoencoder, which the audit now finds harmful (effect -0.11). |
| 0348df6 | The audit's effect need no longer be within 0.2 of the gate's | Justified: they now measure different things (0.45 and 0.04 for one honest turn) |
| 6e862c5 | Floods shrank from 1,000 to 400 registrations and from 50 to 20 connections, and the test of 512 long polls became one of a smaller quota | Less load, and the constant 512 is no longer asserted |

The ledger's random histories had to reach every event, but missed one in 2 of 6 seeds. Hypothesis draws
on constants in the source, so unrelated commits broke the test. With two compound rules and 150 examples,
12 of 12 seeds reach all. Findings 1 and 2 made one backup test depend on timing, so it now holds a read
transaction. Its assertions are unchanged.

## Not checked in the first round

Partitions, power loss, full or slow disks and wrong clocks, which the [fault tests](../docs/fault-tests.md)
cover. Separate machines, macOS, standbys, floods, upheld challenges and the gate's statistics. For private
data, the checker only searches the operators' disks for a marker from the dataset's name and seed: it does
not capture traffic.

## Second round: streams, standbys and operation

The checker gained a fourth network: four real contributors with standbys, and two scripted followers that
download every stream. One never reports the head. The other reports it only while no turn can be assigned,
and so becomes a provisional successor. Under load the run changes parameters, excludes an account, opens
challenges, exports payout batches, and closes the network with turns open. Meanwhile the leader is killed,
paused and restarted, and a majority is paused.

| Promise | Check |
|---|---|
| Secrecy | Every key in a reply belongs to an accepted turn, or to the holder's complete stream in a provisional reply. No key that either follower got decrypts a superseded turn. No replica serves a segment that was not accepted. |
| Provisional starts are free | The follower's statement at each provisional reply |
| Standbys | Roles, pro rata fees, owed fees and rewards are recomputed from the manual. No contributor is a target, so none may pay a fee. |
| Statements | Each recorded one is recomputed from the transfers up to its index. |
| State snapshots | Ten restarts, under load and again after closing: the snapshot is kept, stale, from another replica, flipped, truncated or has a stale write-ahead log; the log beside it is emptied or rolled back; the disk is rolled back or erased. About 170 answers are compared with those after a full replay. |
| Payouts and closing | The batches sum to the withdrawals by account, and nothing stays locked. |

All four networks passed, once the scripted holder had learned to wait while she is a standby. A build with four planted defects (a key for every follower, a wrong bond in
statements, a fee at closing, and a wrong restored state) failed the checks of each. The findings came from
the fault scenarios and from reading the code. Findings 9 to 14 have a test that failed before the fix.

| | Finding | Evidence | Fix |
|---|---|---|---|
| 9 | A holder could take her honest standby's deposit. If she submits a step along the gradient of a large batch, it explains the slope of every delta, and the spot check calls the standby a copy. | Tiny classifier, a step of 100 or 400 batches that passed the gate: 10 of 10 honest results rejected | A second test, below |
| 10 | Called accounts could stall the chain for free, by reporting a short download for ever, or by being ready only while no turn could be assigned. Both kept a call that counted as timely. | The table below | Used time counts as lag. A device that is passed over frees its call, and is requeued at the sixth version. |
| 11 | A turn that declared another's segment hash first made the honest upload fail with `unauthorized`, which ends the contributor. Followers know those hashes. The owner was unprotected after a leader change, and once superseded. | Real replica | Each turn has its own partial file, so no hash needs an owner. |
| 12 | A complete stream blocked the standby's assignment without limit. A cheater could complete one at once and wait for her deadline, so that the next turn started from nothing. She paid the overtime fee. A promoted standby's commitment did the same. | Scheduler test | Either postpones the standby by a quarter of the slack at most. Replacing the stream does not restart that time. |
| 13 | Priority tickets never lapsed. A group could collect them as standbys, stay offline, and then take consecutive turns, such as the 16 inconclusive ones that pause a network. | Scheduler test | Priority ends after 16 further turns. |
| 14 | An honest standby paid for an outage that cost three heartbeats, because the ledger's clock advances in steps and measured it as just below half a lease. | Seed 208910, one of 25,200 | The threshold allows for one step. Its boundary test moved by 100 ms. |
| 15 | The contributor listed her unused examples on the event loop, at every reply. With 9 million examples, of which 1 million were used, that took 2.4 s. | `faults-leader.toml`: 13 honest turns paid a fee within 920 s, and a version took 7 s | Sorted keys take 0.24 s. It runs in a thread, once per turn. |
| 16 | The harness assumed that a restart reads the whole log. With a state snapshot it does not, so two replicas that the scrubber stopped 15 s later counted as process failures, and had counted as recovered. | `faults.toml`, without a promise violation | The fault lasts until the replica has itself repaired every entry. |
| 17 | A retried redemption that overlapped its first attempt got `overloaded`. The client then stopped hedging for 10 s, and stayed with a lost leader. | `faults-leader.toml`: p95 14 s for kills. The first receipt took up to 5.1 s in the 42 faults that followed such a refusal, and up to 1.1 s in the other 78. | It gets `rate_limited`. In 38 further faults, the first receipt took up to 1.1 s. The whole scenario at 690c5d0 then had a p95 of 1.2 to 1.8 s by kind. |

Versions in 60 turn durations, for three seeds of a scheduler simulation with 20 honest accounts. Without
cheaters there are 55, and the cheaters paid nothing in any run.

| Cheaters | They | Before | After |
|---|---|---|---|
| 5 | Report a download | 38, 34, 22 | 55, 55, 54 |
| 5 | Are ready between assignments | 24, 15, 21 | 55, 55, 54 |
| 20 | Report a download | 11, 19, 14 | 46, 54, 49 |
| 20 | Are ready between assignments | 14, 6, 16 | 45, 53, 51 |

For finding 9, slopes at the parent cannot separate the cases: if the sibling is the gradient, nothing
orthogonal to it has a slope. But an honest delta also follows the curvature. The table has the slope of the
part that is orthogonal to the sibling, as a share of the whole delta's slope at the parent, at versions 0
and 10. A copy is now rejected only if the share is below 0.25 in the last column too.

| Standby | Sibling | At the parent | Halfway | At the end of the shared part |
|---|---|---|---|---|
| Honest, 8 | Gradient | 0.07 to 0.20 | 0.12 to 1.05 | 0.38 to 1.87 |
| Honest, 8 | Honest | 0.67 to 0.88 | 0.63 to 0.90 | 0.60 to 0.78 |
| Copy, 16 | Either | -0.03 to 0.12 | -0.05 to 0.08 | -0.12 to 0.09 |

`benchmarks/spot_check.py` then still passed 300 of 300 honest results and rejected 240 of 240 copies. With the
fix of finding 14, 55,000 seeds of the deterministic simulator passed, seed 208910 among them.

### Were tests weakened?

| Test | Verdict |
|---|---|
| A turn survives a leader kill after its upload | As strict. It now prevents the prefetch, so that its assertions still meet a lost segment. |
| An honest turn passes the self-check | Weaker: all ten cases could be halved. Now only the one that needs it may. |
| History attacks | Weaker: five standard errors are an effect of 0.035. Two attacks need 0.1 again. The distillation has 0.066 on this chain and needs 0.05, which is still below the original. |
| Review flows | Weaker: they no longer identified the older version of the history. Restored. |
| The real validator's cheat (cff2ddb) | Acceptable. It now checks the reason code, and `test_pipeline.py` has a real validator reject a harmful delta. |
| The demo's link shaping | Weaker: cheaters' uploads and failed attempts counted toward the honest time. They no longer do. |

### A repeat that did not pass

At 73de7e4, after bit flips in a log and its write-ahead log, a replica saw that it had lost writes, but
started from its state snapshot, which skipped the check of the log's structure. It recovered, led, and
exited with "database disk image is malformed" while the next fault had rolled back another disk. A start
now skips verification only if the write counter confirms the disk.

The next run failed in three ways, all of which were blamed on the checker. One of them hid a loss of data.

## Third round: the whole manual

| Failure | Cause | Repair of the checker |
|---|---|---|
| Its bit flip raised an exception | A checkpoint truncated the write-ahead log under it | It pauses the replica for the flip, and waits until there are frames to damage. It used to skip an empty file. |
| Flipped blobs were not repaired within 60 s | Its scan counted a file that was collected meanwhile as damage. With four networks in one interpreter, a scan took up to 17.6 s, and each replica collects every 10 s. In a repeat, 3 scans failed that way. The whole timeout did not recur. | One process per network. The scan follows the ledger's names. |
| Its follower never became provisional | It must report the head between the standby's assignment and the holder's last segment. Turns took about 0.3 s, and its polls waited behind its downloads. | Longer turns, and downloads in their own thread. These changed together, so the share of each is unknown. The run now waits for a provisional start three times. |

**A wrong conclusion:** that all 2,202 files were intact afterwards, and so the product was right. The scan
hashed the files that existed, and could not see an absent one. The same run's log said, every second for
three minutes, that one replica could not rebuild a version.

| | Finding | Evidence | Fix |
|---|---|---|---|
| 18 | A replica deleted accepted segments as garbage and never fetched them again. A follower applies committed entries while a log write is outstanding, but the inventory learns their blobs only with the next write. A state snapshot took its names from the inventory, so after a restart those blobs had no name. The replica still counted toward majorities, and each replica could lose other blobs in that way. | That run: the three segments of entry 205 were absent from one disk, and from its snapshot | The snapshot takes its names from the applied entries. Its format version discards older snapshots. |
| 19 | The manual said that every start verifies the log, and that a single replica never starts on a damaged one. | Damage to entry 3 of 288: the replica served for 10 s from its snapshot, until the scrubber stopped it. Every later start failed. | The manual was wrong. The answers were correct. |

For finding 18, delaying the application until the write starts would also work, but would tie reads to a
slow disk. No test had caught it: the deterministic simulator took no snapshots, and the snapshot tests compare
the ledger's state, of which the names are no part.

### Planted defects

| Defect | Check that failed |
|---|---|
| A corrupt blob is deleted, and not fetched again | Repair, 30 times. The old scan looks only at files that exist. |
| The scrubber leaves the write-ahead log | **None at first**, because the scrubber found the damage on two replicas by reading it. It now requires that the damaged frames are gone after 12 s, and that fails. |
| Finding 18 | **None at first**: the race is rare. With 150 ms added to each log write, 54 checks of blob counts failed, and none with the fix. |
| Every follower gets the key; a ticket counts as locked credits | Secrecy, 637 times; free provisional starts, 76 times |
| One photo's pixels, compressed, in the upload probe | Privacy |
| A receipt omits the forfeit | Receipts |
| The reduced fee is 15 | **None at first**, because the check allowed a range. It now computes each fee. |

### Coverage

The README and the manual make 117 promises by this grouping, apart from measured figures. The checker covers 79.
The others are left to the test suite, the benchmarks and the [fault tests](../docs/fault-tests.md).

| Area | Checked | Not checked |
|---|---|---|
| Ledger | Saved versions survive a minority; one parent and one child; versions never go backward; one reward, after window, audit and challenges; rejection forfeits; the books balance; an outage does not count; an offline holder is paid; requests apply once; a refusal changes nothing; outcomes can be looked up; hash chain; signed heads; `ledger verify` | Fsync before acknowledgment; partitions; power loss; wrong clocks |
| Storage | Blobs are repaired; a damaged log stops its replica; old and empty disks catch up; identical downloads; a state snapshot equals a replay; unusable snapshots are replaced | Full and slow disks; `--trust-disk`; deletion of unnamed uploads; stored formats of earlier releases |
| Privacy | No pixel, file name or metadata is sent; nor the key; only replicas are contacted; no inbound port; `HTTPS_PROXY` is ignored; the photo directory is unchanged; private file modes; secret data is not served; only accepted segments are public; streams are encrypted; only successors get a key early; superseded turns stay secret | Skipped directories are never opened; deleted photos leave the index; a custom task is pinned |
| Turns | A provisional start is free; roles; a standby submits what she committed to; a spot check creates no version; standby fees; an outage costs no deposit; fees and overtime; receipts; statements; bonds double; challenge verdicts and awards; audit backlog | Fairness of the draw; limits on stalling and voids; spot-check probability; uploads cannot block each other; the pause at convergence; the gate's and audit's error rates; the pay formula; sharded gates |
| Contributor | `join` repeats and accepts mail quoting; key backup and restore; no key is overwritten; Ctrl-C while waiting; Ctrl-C in a turn; a crash within the lease; a sleep past it; one process per directory; a raised deposit; sponsored credits; `withdraw all`; both model exports | Two machines with one key; a changed address; forwarding; battery; disk and link limits; used examples; `client_outdated`; the verdicts of `check`; photo formats |
| Operator | Refused parameters; terms of open turns; pause; revert; exclusion; closing; funding applies once; payout batches; references stay text; exit codes; `network status`; secret rotation; certificate renewal; both replacements; backups; disaster recovery; the payout hold; a single replica's refusals | Each stall code; an interrupted replacement; moved addresses; systemd units; metric names; the dashboard's content |
| API | Size limits; the write rate; signatures and authority; mutual TLS on the internal port; `replica_behind` | Other rates; timeouts; concurrency limits; priority under floods |

Four networks are new. One follows the manual's procedures under load, one has backdoors and a watcher, and one has
a single replica. In the fourth, a real contributor trains on 960 marked photos through a proxy that
terminates TLS, under `strace`. Her 6.5 MB of requests are searched for 3,800 byte strings, also in hexadecimal,
in Base64 and inside zstd frames. Two of her turns are captured, one with a leader kill. The search cannot
find what a delta reveals, or a leak in another encoding.

The first run of these checks failed in its own script: Ctrl-C came after the turn had ended, its list of routes lacked
one, and a holder who was the only device slept for free, since a period without polls is an outage.

Every run at f95fb6e, on a shared 32-core AMD EPYC at a load average near 25. The single replica ran apart from
the other seven networks. A fault that is repeated on each replica counts once.

| Run | Faults | Requests | Heads | Write attempts | Versions | Provisional replies | Checks | Failed |
|---|---|---|---|---|---|---|---|---|
| 1 | 67 | 88,951 | 33,237 | 14,592 | 469 | 70 | 217,824 | 0 |
| 2 | 67 | 93,160 | 35,601 | 15,215 | 466 | 66 | 229,010 | 0 |
| 3 | 67 | 93,622 | 35,220 | 15,590 | 465 | 78 | 227,023 | 0 |

A run of all eight together at cd3057f, whose source differs only in comments, passed its 229,525 checks too.
So did one at 1e19914, after the last fix, which came from the [separate machines](separate-machines.md): 221,361 checks.

### Were tests weakened?

| Test | Verdict |
|---|---|
| An overshooting result is halved (0f56686) | Weaker: without streaming, one segment replaced one segment, and nothing looked at the leader's stream. It now streams by a fixed plan, and asserts that two segments are replaced by one, under a new key. It fails if the key is kept. |
| Undecided harm | Its limit was one standard error below the true harm, so 2 of 6 samples gave another verdict, and the rejected case could pass without an undecided test. The limit is now derived from the sample. Both cases pass with 20 of 20 seeds, and one fails if the gate stops at undecided harm. |
| A run survives a killed leader | Unchanged. It passed 8 of 8 runs on two cores that it shared with two busy loops. Its validator draws unseeded examples, so it is not deterministic. It later failed once: the scripted late holder was drawn for a spot check as a standby, was late for that instead, and never became the holder. She now answers spot checks on time, and the test is unchanged. |
| The history checker's refusals (17fabd1) | Narrower, and justified: the record cannot hold an attempt that a kill interrupted. A final refusal, another client's kill and a pause are still violations, each with a test. |

## Open

- If a majority of logs is damaged within one scrub pass and all replicas restart, the longest intact
  prefix wins without an error. Consensus cannot tell that from disaster recovery.
- The deterministic simulator now [restores state snapshots](deterministic-simulation.md#state-snapshots) and finds
  finding 18, but it never damages their bytes.
- A group can waste two calls for each senior ticket at no cost ([stalling](stalling.md)).
- A ticket that only stays offline keeps its seniority, so a group can still raise its share of one draw.
- The second test of finding 9 was measured on the tiny classifier only, against one form of the attack.
- CPython 3.11 once logged an `AttributeError` for a socket that asyncio closed twice. The replica kept
  running, and the checker ignores that traceback.
- Nothing was checked on macOS.

Earlier rounds left four more. Accounts that hold calls without taking turns were finding 10. Devices that go
offline when called are now [deferred](stalling.md#calls-that-are-abandoned), a committed standby
[outlasts](standbys.md#terms-that-differ) a holder with longer timeouts, and every limit for one key answers `rate_limited`.
