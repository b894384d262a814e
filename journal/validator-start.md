# A validator's start, at any age of the chain

## The problem

A validator with an empty disk read every delta before its first audit, at 24 a second with a tiny model. That is 70 minutes at 100,000 versions, and a sole validator stopped the chain for as long ([F1564](bugs/F1564-empty-disk-replays-the-chain.md)).
After a long revert, every validator read all undone deltas again ([F2148](bugs/F2148-deep-revert-stalls-chain.md)).

## Decision

| An audit compares a delta with | A new validator gets them from |
|---|---|
| The directions of the last 448 deltas | A replay, newest block first |
| Sums of the older ones | The differences of five snapshots |
| The signatures of the last 65,536 | The ledger, in pages of 1,000 |
| The directions of the last 1,024 undone deltas, and the deltas without a usable signature | A replay in the background |

It takes no audit during the first replay, unless three quarters of the backlog are full. It then declines each once, so that a complete validator can take it, and otherwise scores it with what it has.
**That trades a stopped chain for a few wrong payments:** meanwhile, a sum or a padded copy of unread deltas can be paid, and so can a copy of an unsigned one. The gate can pass a copy of an undone turn.

All validators forget deltas after 65,536 versions, also undone ones. A search of that many signatures takes 11 ms in one array, against 0.5 s row by row.

## Result

`benchmarks.aged_network` wrote 100,000 versions of 1,228 parameters, of which 98,944 were archived. Three replicas, one empty validator with 200,000 secret examples, two contributors and the archive shared 4 cores.
That ledger has no signatures, so pages of real ones were tested only on small chains. Each row is one run, and adds to the rows above.

| | First audit, s | Longest gap meanwhile, s | Next version after a revert of 3,900, s |
|---|---|---|---|
| The bounded history | None within 100 | The chain stopped | |
| Evaluations have their own poll | 82 | 39 | 32, and audits then waited for the average |
| A first gradient of 4,096 examples, which waits for no average | 50 | 10 | 19 |
| Shorter [thread switches](validator-pace.md) | 48 | 9 | 38 |
| No gate waits for the replay | 51 | 8 | **7**, and the longest later gap was 13 |

The validator was ready for gates within 10 s. The contributors, which had found no validator, asked again 20 s later, so the first audit came 24 s after the first version. It had 515 MB of memory.

## Wrong guesses

- **The history was not the only wait.** An evaluation shared the audits' thread, and replayed the chain for an average that no replica had stored. Then the first audit waited for a gradient on 65,536 examples.
- **A gate could wait for the recent undone versions,** I thought, because a validator nearly always has them. A new one had not, and its gate took 37 s.
- Finding a gradient's version in the lineage cost up to an eighth of the chain for each lagging audit. It now walks only from the last version that used it.

## Not solved

- At full size, a start needs the frozen layers' outputs for 4,096 photos, which took 270 s on 8 slow cores. That does not grow with the chain, but it is far above a minute.
- After a revert into a slow archive, the gate still waits for 33 ancestors ([F860](bugs/F860-slow-archive.md)). That was not measured again.
- After `rotate-secret`, a new validator reads up to 65,536 deltas in the background.
