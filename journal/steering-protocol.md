# Carrying the rate, the metric and the limits through the ledger

[Steering](rate-steering.md) changes a turn's terms every 8 versions. A contributor who fails a public limit forfeits its deposit, so it
and every validator must use the same limits, also across leader changes. The metric is a blob of megabytes.

## A second revision number

| Option | Result |
|---|---|
| Each report is a recipe revision | The first plan. Rejected on reading its users: the operator's compare-and-set would race with validators, the refusal alarm would forget its sample every 8 versions, and called devices would repeat their practice turn. |
| Each turn embeds its record | No further read, but every poll reply and every open turn in the status would carry it. |
| **A table of `Steering` records, and `Turn.steering_revision`** | One cached read at the start of a turn. |

Only the last was built. With limits of 400 characters, 5,000 turns leave 627 records, or 339 kB, in a table that snapshots write
incrementally. From 100 to 5,000 turns, the snapshot's root grows from 6,027 to 6,049 bytes, and the overview from 20.2 to 20.5 kB.

## Rules

These follow by reasoning. No attack on the rate was measured here.

- **The rate is a factor of the operator's,** so the ledger bounds it without parsing a recipe: 2 for a report, and 1/32 to 8 in total.
  That covers a start 4 times off, and ends the endless decay of a chain that no longer improves.
- **A job outlasts the head.** An evaluation is replaced when the next is due. Steering must not be, or a job that takes longer than
  8 versions would never count. A late report makes the next one due at once. A recipe change, or a revert of its version, makes it obsolete.
- **Every report names its metric,** even an unchanged one. So the code that replicates, repairs and backs up segments needed no new case.
- **Only a new metric changes `terms_revision`.** Called devices then download it before they announce that they are ready.
  Followers prefetch it from the upload feed, because no entry commits while one waits for its blob.
- **Steering has its own poll and thread.** In the loop of the audits, a long job would let five of them accumulate, which stops assignment.

## Bugs

- **F1290.** An evaluation read its turn's metric, but it can outlive the turn, whose metric was then deleted. Found by reading.
- **F1291.** In a rolling upgrade from 0.3.0, the old leader refused the new job kinds as malformed, and the new validator exited.
  Only `benchmarks.release_upgrade` found it. A validator now waits until the rules are upgraded. The rerun paid 14 turns under rules 4, and forfeited nothing.
- **F1292.** Replicas first deleted a metric once no open turn had it. A log that is salvaged after the loss of every other disk can end
  while a deleted metric is current. The ledger resumed, but nobody could train or judge. Seed 11 of the schedule `salvaged_log` found it, and so did 1 of 64 new seeds.
  Voiding those turns and measuring again would need a path in the leader, the validator and the contributor that only a disaster runs.
  **Replicas now keep every metric.** Their number is logarithmic: six in 5,000 versions, beside that of the genesis record.
- A wrong guess: the thread alone did not isolate steering. The secret gradient first shared it, so audits on DINOv2 waited behind a job of 192 s.
