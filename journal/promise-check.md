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
- `GET /` has no dashboard yet.

## Not checked

Partitions, power loss, full or slow disks and wrong clocks, which the [fault tests](../docs/fault-tests.md)
cover. Separate machines, macOS, standbys, floods, upheld challenges and the gate's statistics. For private
data, the checker only searches the operators' disks for a marker from the dataset's name and seed: it does
not capture traffic.
