# What must survive the loss of the archive

## Problem

The manual said that unarchived versions do not depend on the archive. A reader who had written none of
the deletion code found three exceptions, and `benchmarks/promise_check` reproduced each on five real replicas.

| Finding | Reproduction |
|---|---|
| A version that restores an archived one has a checkpoint, but backups omitted it and replicas never verified it. One upheld challenge across a multiple of 128 is enough. | After a restore with the archive offline, version 134 could not be rebuilt. The head descended from it. |
| An emptied replica reported `current` before it had any checkpoint. That state tells the operator to take the next one down. | 5 of 5 erased replicas |
| Validators read up to 256 ancestors, and clients replay from one of the last 64. `--keep` could archive those. | After that restore, no validator took jobs. |

The deterministic simulator could not see them, because its blobs have no content.

## Options

Compared by reasoning.

| For | Option | Verdict |
|---|---|---|
| Restores | Never archive past a restored version | A later revert can still reach into the archive. |
| | **One predicate, `is_base_checkpoint`, for the scan and for backups** | Chosen |
| A missing checkpoint | Withhold acknowledgments, as for a blob | A replica fetches checkpoints only while it serves, so replicas that are restored from one backup would wait for each other. |
| | **Report `repairing`, with the cause** | Chosen. Such a replica still votes, and the archive is its copy meanwhile. |
| Ancestors | Skip those that cannot be read | Scores and the copy test would depend on the archive's uptime. |
| | A ledger rule | It would put two constants of the validator and the client into the rules. |
| | **`mirror archive` keeps 320 ancestors** | Chosen: 18 GB at 200M parameters. A deeper revert still needs the archive for new turns. |

My first fix of the backup read the ledger only through the stored commit index. Its test failed when I
made the revert the last entry: that index advances only with the next write. An operator who pauses,
reverts and takes a backup would meet exactly that case.

## What held

I suspected the workers' read cache, because the shared index is not updated during recovery. A replica
never returns to recovery without a restart, so that causes only misses. The checker compares every read
of a replica with all that ended before it began, across clients and workers, and found none that was older.

The [earlier checker](promise-check.md) was never committed, so this one was written again from
`docs/protocol.md` and `docs/messages.md`.

`benchmarks.rolling_upgrade` had broken in three ways, none of them in the product. It edited a text that
no longer existed, its harness sent the new parameter to old replicas, and its reward cap of 37 was above
all 18 rewards that had to show it.

`scenarios/faults.toml` could not end either. Its 300 turns ran out before its last faults, and a `corrupt_blob` fault
waited for the repair of a blob that the replica had rightly deleted. My own checker first reported 17 false
violations after each restore, because it took the earlier history's scripted cheaters for honest contributors.

## Lost replies

That run found one real violation. Turn 104 became the holder, with 4.1 s until its deadline. The leader's
replies were discarded for the next 2.9 s, and a partition of the clients took the last 1.1 s. Her heartbeats had
arrived until then, so she paid for 3,051 ms as the holder: 400 credits at an interval of 250 ms.

Voiding a turn whose deadline passes during any silence would cover this case, but not lost replies alone. A holder's
own report cannot count, because a staller would send it too. The reports of all called and assigned devices
together can: each poll now says whether it is a retry, and half a lease with nothing but retries from them is a network
fault. One honest device refutes a false report. Waiting devices do not count, because in a crowd some always send a first attempt.

A scheduler test covers both cases. I could not reproduce the fee on real processes. With 4 and with 12 contributors, 20 losses
of all replies for 5 to 6 s charged nobody before the change, because the retries left gaps that counted as silence. They
charged nobody after it either. So the fix follows from the recorded history, and no real run has shown that it is sufficient.
Faults that are each shorter than the threshold can still add up to a missed deadline.
[Acknowledged replies](fees.md#the-excuse) later replaced this rule.
