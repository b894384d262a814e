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

## Open

- If a majority of logs is damaged within one scrub pass and all replicas restart, the longest intact
  prefix wins without an error. Consensus cannot tell that from disaster recovery.
- Four accounts that hold calls, and are ready only during other turns, cost 3 to 7% of the versions in
  the simulation of finding 3 and pay at most a few fees.
- A replica once logged an `AttributeError` from asyncio, which closed one socket
  twice. It kept running, and the checker ignores that traceback.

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

### Open after the second round

These follow from reading, and were not reproduced.

- A called device that goes offline before its timeout misses no call. A group with 256 senior tickets could
  fill the draw in that way.
- A ticket that only stays offline keeps its seniority, so a group can still raise its share of one draw.
- If the operator shortens the timeouts between a holder's assignment and her standby's, the committed standby
  can expire first and pay the reduced fee.
- The other limits for one key answered `overloaded`, like finding 17. They now answer `rate_limited` too.
- The second test of finding 9 was measured on the tiny classifier only, against one form of the attack.

## A repeat after the fixes

The outside checker ran again at 73de7e4, and its operator scenario stopped. After bit flips in a log
and its write-ahead log, the replica saw that it had lost writes, but started from its state snapshot,
which skipped the check of the log's structure. It recovered, led, and then exited with "database disk
image is malformed" while the next fault had rolled back another replica's disk. With one good disk of
three the ledger correctly stopped. The defect was that a replica acknowledged writes into a file that
it had reason to distrust. A start now skips verification only if the write counter confirms the disk.
Damage in old pages of a confirmed disk is still left to the scrubber.

After that fix the operator scenario passed when it ran alone. A full run broke no promise, but is not a
pass, and has to be repeated:

- The checker failed in its own bit flip, when a checkpoint truncated the file under it.
- It did not see all flipped blobs repaired within 60 s. Both replicas logged their repairs within 20 s,
  and all 2,202 files were intact afterwards. Probably its scan raced with the collection of standbys'
  segments, which it counts as a failure. That is not confirmed.
- In both runs its own follower never became provisional, so those checks were not exercised. Real
  contributors did, in 12 of 12 direct handoffs.
