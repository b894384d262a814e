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

Partitions, power loss, full or slow disks and wrong clocks, which the [fault tests](../docs/simulation.md)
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
The others are left to the test suite, the benchmarks and the [fault tests](../docs/simulation.md).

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

## Fourth round: the pipeline, on separate machines

The recorder and checker are now `benchmarks/promise_check`. A reader who wrote neither them nor the product audited both.

### What the checker could not see

| Gap | Now |
|---|---|
| It compared transfers only in the entry that closed a turn, so a second reward elsewhere, or credits without a voucher, would pass. Double entry always balances. | It derives every transfer of every entry from the signed requests and the turn's terms. |
| It took the reward from the audit's event, and allowed any fee above the minimum. | It computes each fee, and bounds each reward by the signed score and the rules of the assignment. |
| It trusted verdicts: an accepted wrong hash, or an upheld challenge without a revert, would pass. | Each scripted holder labels its turn, with the rise in loss that it measured. |
| Deadlines, signed heads and windows during an outage were not checked. | They are. An outage is a stopped majority, as the hosts report it. |
| 12 checks had a mutation. | All 38 need one. A run also fails if one of 11 situations did not occur. |
| Any exit of a contributor was allowed. | Only the documented one. Each must also have a turn accepted after the faults. |
| The weights had 394 kB, so no rebuild used the child process. `faults.toml` still has that gap. | They exceed 1 MiB, and old versions are downloaded while children are killed. |
| No follower forwarded a write during a fault, no state snapshot was damaged, and the upgrade was a restart. | Two accounts compete for each voucher through random replicas, bits flip in RocksDB, and the next release has another reward rule. |
| On separate machines it ran only the load, without a restore or a contributor's power loss. | Each machine follows one fixed sequence of phases, and draws the same faults from the seed and the wall clock. |

Seven defects were then planted together in a copy of the product, and one run reported all: a receipt before the commit, an
ignored minimum index, a window 50 ms short, ledger time 25% fast, a fee 1 too high, a reusable voucher, and new rules applied to
an old turn. The 8 assertions that are made during a run, such as the payout totals, have no mutation.

**A wrong check:** that no gradient ascent is accepted. Late in a chain, 4 of 7 such turns were accepted, and earned nothing. The gate
promises only to refuse harm above its limit, so the check now uses the measured harm, and requires that ascent is unpaid.

### Findings

| | Finding | Evidence | Fix |
|---|---|---|---|
| 20 | Garbage collection could delete a blob between its verification and the `stat` that follows. The peer got status 500, without the release index. No data was lost. | One traceback, on separate machines | The blob counts as absent. |
| 21 | The simulator expected the deletion of blobs that the last entry both names and releases, by refusing a late submission. A disk needs another entry for that. | Seeds 20010427 and 20015747, of 20,000 at 140556c | The check was wrong. Committing one more entry was tried first, and hid the mutant `release_before_durable_commit`. |
| 22 | Commits of 0.9 s, just below the stall that counts as a network fault, used up a deadline that an earlier stall had shortened to 1.75 s. The holder learned of its promotion one commit late. Its submission arrived in time, waited behind another entry, and got that later time. The honest holder paid 100. | Seed 30087779, of 100,000 at 0b60ef0 | Ledger time stops for both waits (4ea88b5). Voiding such a turn was rejected: a staller could submit at the last moment to avoid the fee. |
| 23 | A disk error between the verification of the log and its opening ended a start with a traceback. The next start succeeded. | `faults.toml` at 0b60ef0 | It needs the same `OSError` as the verification. |

Reading the code found no wrong answer. These guesses were wrong:

- A fork outlives a `Rejoin`. The proposer waits until that entry is applied, and then drops the fork.
- The limit of 128 settlements cuts a turn's events in two. Each turn's first event is the one that is counted.
- The fee divides by zero. The slack is at least 1 ms, and the midpoint rounds down.
- A thread reads the RocksDB tables while the cache is trimmed. No thread receives the state.

**A reboot no longer verifies the log below the snapshot.** That gives no wrong vote: the hard state, the snapshot's
own entry and all later ones are still verified, and a vote uses only those. Answers come from the checksummed snapshot, and reading a damaged
older entry stops the replica. So damage is found later, as it already was after a plain restart. One case remains, by reasoning
and not by a test: a disk that drops one fsynced page could restore a self-consistent run of overwritten entries, and
`/v1/ledger` could serve them until the scrubber arrives. Their hashes would not link.

### Were tests weakened?

The review read the changes to existing tests from 2343354 to c5371e5, and for the last third of them mostly the assertions.

| Test | Verdict |
|---|---|
| Backdoor challenges (5dd3b9d) | **Weaker**, and not restorable: [an ordinary backdoor now mostly escapes](challenges.md#from-5-to-9-logits). |
| Large requests are split | Weaker: with 64 requests in an entry, 400 always took more than four. Restored. |
| A read passes the writes | Weaker: one frame with every reply would pass. The frame must now lack the later writes. |
| A snapshot equals a replay | Weaker: nothing was evicted any more. Restored. |
| Flipped bits in a snapshot | It allows any earlier saved state, which a start completes from the log, and adds truncations. Justified. |
| Poison is refused (7707d09) | After 256 examples instead of 128. The gate itself is more lenient, and the test says so. |
| Steps by version | A small collection trains 1 step on the head instead of 10. As exact, but a change of behavior. |
| Fees, deadlines and lost replies | New rules, with exact values and more cases. As strict. |
| Least squares of the score | An infinite standard error now disables the new veto, which has its own test. As strict. |
| The shared pacer, paced downloads, batched polls | Rewritten for new behavior, with exact values. As strict. |
| The mutant that omits deletions | Narrower: it now affects only balances. |
| Paging, log truncation, threaded page reads, the dashboard's concurrent scan, thread priorities | Deleted with their mechanisms. |

### Runs

Every run of this round, apart from the planted defects. The nine machines were in two sites 40 ms apart, and their power
losses dropped unsynced writes.

| Test | Commit | Result |
|---|---|---|
| The old check, one machine | 140556c | No violation |
| The new check, one machine | Its first version | Failed: the wrong check above, and contributors that started while their source was being replaced |
| Nine machines | 2519e95 | Void: the contributors lacked a library |
| Nine machines, 4 power losses | 343a4cf | Ended before the archive, for another missing library. 715 turns without a violation, and finding 20. |
| Nine machines, 2 power losses | 24847ff | Passed: 773 turns, 591,289 checks |
| Nine machines, no power loss | 0b60ef0 | Stopped before the restore, to repeat it with power losses. No violation until then. |
| Nine machines, 6 power losses, 4 partitions of the real network | 0b60ef0 | Passed: 712 turns, 617,295 checks. 13 late submissions were refused, a full pipeline had 5 rejections, and 5 turns spanned the upgrade. |
| One machine | 4ea88b5 | 664 turns without a violation, but it failed for coverage: `overlapping dropouts` did not occur in 200 s of faults. It was not repeated. |
| `faults.toml` | 140556c | Passed. Commit delay p95 after a kill, pause and partition of the leader: 3.77, 7.44 and 3.58 s. |
| `faults.toml`, during the work on crowds | Before 0b60ef0 | No violation. 4.85, 1.95 and 3.38 s. In the three slowest kills, no majority could vote until a restart. |
| `faults.toml` | 0b60ef0 | No violation, and finding 23. The gate accepted 8 of 19 noise turns, whose authors lost 94 credits in all. |
| 20,000 seeds | 140556c | Finding 21 |
| 25,000 seeds | 343a4cf | Passed |
| 100,000 seeds | 0b60ef0 | Finding 22 |
| 10,000 seeds | 0b60ef0 with the fix of finding 22 | Passed |

## Fifth round: slots, without fees

The checks of fees, waivers and deadlines are gone. The five promises keep their checks, and `docs/pipeline.md` adds these:

| Promise | Checked by |
|---|---|
| A submission signs the head, and only one awaits the gate | The ledger, with the signed requests |
| `stale_parent` means that the parent has a child, and a refused submission never applies | Each reply, at its ledger index |
| No fee exists, and neither an honest turn nor a race loses a credit | Each settlement, and the derived transfers |
| Repeated failures cost the stated time, and the deposit returns neither early nor late | The manual's table |
| There are at most 5 K members | Each assignment |
| An overtaken upload is never published | A download of each scripted upload |
| The last step ran on the parent, and a slot is exclusive | Only the [simulator](deterministic-simulation.md#slots): no record shows them |
| The rate of admissions, the doubling of slots, and that deferred accounts are called last | Neither of the two |

Two scripted members upload on one parent and submit together: without a fault, just after the leader is partitioned, just after a
revert, and then repeatedly under the random faults. Others stall, ignore their slot or outlast it. Each scripted member sends
its submissions again after the turn. A run fails without each kind of race, and each new check has a mutation.

Both runs had 300 s of faults, with all 14 nodes and the load on three cores.

| Run | Work before the restore | Result |
|---|---|---|
| First, seed 1090 | 710 turns, 225,605 requests, 729,361 checks. 19 races: 3 across a leader change, 2 with a revert. | No violation, before or after the restore. **It failed for one undetected mutation,** which altered the last rejection, and that was not one for a wrong hash. |
| Second, seed 1091, with F1090 fixed | 777 turns, 183,078 requests, 624,178 checks. 36 races: 4 across a leader change, 3 with a revert. | **Failed: two turns with the label `harm` were accepted.** No other violation, and every mutation was detected. |

The two turns raised the loss by 0.70 and 0.03, with a calibrated limit of 0.73, and earned nothing. Both deltas were trained two
versions before their parent, so the port had probably weakened this cheater. It trains on its parent again, and the check is
unchanged. That repair has not been run. Eleven honest turns of that run expired as `not_ready`: five after the check had
killed their contributors, two under the random faults, and four after the restore.

In the first run, 579 of 607 honest turns were paid, and 10 were voided by reverts. Nine were refused (8 `no_benefit`, 1 `copied_delta`),
8 missed their lease and 1 was withdrawn. None lost a credit. All six harmful turns with a verdict failed the exact check of the norm,
so that run did not exercise the test for harm.

### Were tests weakened?

| Test | Verdict |
|---|---|
| A voucher is paid once (U1) | Stricter than its reproduction: exact totals, two restores, both accounts, and a new voucher that must still be paid. It signs the redemptions directly, instead of running `join` and `withdraw`. |
| An unreported rollback (F852) | The same fault, with exact totals. The operator now supplies the paid files. Without them the row is exported again, and only its `payment_id` stops the payment. |
| A false confirmation (F480) | Deleted with its option. The same assumption about paid files replaces it. |

## With steering and undos

The first run, on seed 0 and seven cores, failed and was stopped. It found two bugs that the other tests had missed:

- **F1293.** Replicas could not rebuild the archived versions after an [inverse](undo.md), because they truncated its download.
- **F1294.** An erased validator replays all deltas before it audits. While the archive was offline, each archived restore cost it a timeout of
  about 34 s, so the chain stalled for over five minutes. An archived restore of a lost version now counts as lost.

The second run, on the same seed, was of commit 2abaaa03 with a first form of the fix of F1294. The committed form exempts unarchived restores.
It had no violation before or after the restore, reached all required coverage, and detected every mutation. Before the restore, it recorded
173,572 exchanges, 583 accepted turns, 35 restores, 14 inverses and 78 steering reports.

The checker now requires the exact reward. It selects the recent scores itself, but calls Mirelay's formula, so it cannot find an error in that.
Scripted members use their turn's metric and limits, and shrink a delta as the client does, except for noise and harm.

## With a pretrained model, links and power losses

The check had only a synthetic model, and no machine lost an unsynced write unless it ran on a cluster. [The final runs](final-runs.md) has the results.

| Combination | How it occurs | Checked by |
|---|---|---|
| Frozen blobs with the archive, an empty disk, a backup and a restore | `--photos` fine-tunes one attention layer of DINOv2-Small on 28 pixels. Nodes have no hub, and the mirror lies. | The hash of each snapshot and blob. Each isolated replica also serves every 64th version whole, with its `frozen_hash`. |
| Repair | On each replica in turn, a bit flips in every frozen blob and in a segment. Then all machines reboot. | The files get their hashes back without a restart. |
| A race with an undo, alone and with a leader change | Staged between the uploads and the submissions | The checks of promise 2 |
| A link with payouts | Half of the contributors join by link, and withdraw their rewards. Scripted accounts redeem it twice at once, exhaust it, and try to withdraw the deposit. | The derived transfers of sponsored credits, the link's limit, and the paid totals |
| A link with a restore | One contributor joins after the backup, and again after the restore. | It must have a turn accepted. |
| Unsynced writes | With `--power-loss`, each node has an ext4 image. A kill shuts it down without a flush of the journal. All 14 also lose power together, three times. | Every other check. A file without an fsync shows that the loss occurred. |

An fsync on ext4 commits the whole journal, so these images hide a missing fsync of a directory. The simulated power loss of `faults.toml` finds that, but trusts SQLite and RocksDB. Each covers the other's gap.

The pretrained workload has no backdoor and no harmful turn, so it upholds no challenge and runs no mutations. It may wait three times as long for a state of the ledger.
Fast cores use up a collection of photos, so the supervisor then deletes that contributor's record of used examples and restarts it. The check therefore misses a contributor that counts unused photos as used.

**What failed in the check itself.**

- The load and the proxies between replicas shared an event loop. On busy cores, the load delayed the links by seconds, no election finished, and the retries of the load kept it so for two minutes.
  The proxies now have their own process. No fault, limit or check changed with that.
- Collections of 24,000 symbolic links took 12 s to scan, so the contributors rightly declined their turns. A link costs about 0.5 ms, because its target's path is checked for private names. They are hard links now.
- Two other defects ended runs: an unmount before a killed child had closed its files, and a client that kept its position across the restore.

A contributor's or validator's copy of the frozen blobs has no fsync. After a power loss it was downloaded again, which costs only time.

## Open

- If a majority of logs is damaged within one scrub pass and all replicas restart, the longest intact
  prefix wins without an error. Consensus cannot tell that from disaster recovery.
- The deterministic simulator never damages the bytes of a state snapshot.
- The committed check does not cover privacy. The test suite does.
- Its upgrade is to an edited copy of the same release. `tests/releases` covers the stored data of 4cd41ba.
- A group can waste two calls for each senior ticket at no cost ([stalling](stalling.md)).
- A ticket that only stays offline keeps its seniority, so a group can still raise its share of one draw.
- Nothing was checked on macOS.

## The harmful member reaches the gate again

After seed 1091, the harmful member had been trained on its parent, and its deltas then failed only the exact check of the norm. A model-run reading of the history counted that as a weaker check.
`stale_harm` now keeps its delta for an earlier parent, and both are scaled to the cap. In the first 80 versions of one run on 4 busy cores, the secret tests refused 8 of them, a revert voided 4, and none was accepted.
That run was stopped before its checker.

The first whole run with them, seed 1901 at 4dc13dc8 on a busy machine, **failed**: the gate accepted 7 of the 25 such turns that reached a verdict. The six whose ids the report lists changed the loss by -0.001 to 0.077, far below the
checker's limit of 1.4 for any other turn, and none earned a credit. That is the open [F68](bugs/F68-poison-in-lineage.md). The check was not loosened, so it fails until that is fixed. Whether 0.4.0 accepts as many was not run.
No other promise was broken, and every mutation was detected.

After [the gate's fourth fix](bugs/F68-poison-in-lineage.md#fourth-fix-small-ascents-and-noise), one run with seed 2002 at cc318217 on 4 cores took 25 minutes, and **failed twice**:

- The gate refused 7 harmful turns before the restore and 2 after it, and accepted one stale ascent at version 670. That raised the loss by 0.003, and was unpaid. F68 is still open.
- The coverage lacked a race with a revert, so no mutation ran. The ledger has that race. The count required *every* submitter on the parent to be voided, and two earlier ones had been refused. It then required two of them.
  A second check of that history counted the race, and detected every mutation. It used a later formula for pay, so 20 rewards differed, and the two mutations of pay prove nothing there.
  A second, model-run reading tightened the count: it ignores turns that closed before the revert, and requires all others. No whole run has used that form.

No other promise was broken. The gate refused 8 honest turns before the restore, where 621 were paid. Slow cores give shorter turns and fewer harmful ones, so these counts cannot be compared with those of seed 1901.

## CI runs the checker

The smoke test stopped the run at its first payment, before any check. `tests/smoke/test_promise_check.py` now records a race, a wrong hash, honest turns and a reboot of all five replicas, runs the checker, and alters one item for each of the five promises.
It has long timeouts, and no random fault or harmful member. It takes a minute. With ten copies on 4 cores, two exceeded the 20 s allowed for a rebuild, so this test allows 300 s. Ten of ten then passed.
