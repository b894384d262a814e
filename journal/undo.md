# Undoing one turn

A [restore](restores.md) discards every turn after the bad one. So a self-challenge could discard a window of honest training for 200 credits (F107),
and a backdoor that was found late cost the whole chain.

**Decision: a validator appends the inverse of the delta, and the parent is restored only if it is clearly better.** The first prototypes rejected subtraction,
because it overshoots. That still holds, but they compared five turns after the bad one, where a restore loses little.

## Measurements

`python -m benchmarks.undo SCENARIO --attack ATTACK`. Version 9 bypasses the gate, and all other turns pass it. Collections are reused.
"Synthetic" is `scenarios/protocol-cheaters.toml` in float32, with AdamW, as the mean of seeds 1 to 3. "CIFAR-10" is `scenarios/real/photos.toml` with only
the top block and `step_count = 3`, on seed 1 alone. Its wrong labels were not run to 192 versions. No constant was changed after these runs.
Cells are the export's test accuracy in percent, with the backdoor's success in parentheses.

| Bad turn, versions later | Kept | Restored parent | Whole inverse | That version alone | Best share | That version alone | Shares |
|---|---|---|---|---|---|---|---|
| CIFAR-10 backdoor (84 at first), 32 | 74.6 (35) | 70.6 (6) | **73.2 (4)** | 72.6 | 74.7 (33) | 74.0 | 0% |
| 192 | 79.4 (19) | 70.6 (6) | **79.0 (2)** | 77.7 | 79.2 (4) | 78.2 | 50% |
| CIFAR-10 wrong labels, 32 | 73.8 | 70.6 | 72.8 | 72.8 | **73.8** | 72.7 | 50% |
| Synthetic backdoor (100 at first), 32 | 69.0 (10) | 49.3 (0) | **57.0 (0)** | 52.4 | 69.2 (10) | 64.8 | 0% |
| 192 | 77.9 (1) | 49.3 (0) | **66.6 (0)** | 65.3 | 77.9 (1) | 77.2 | 0% |
| Synthetic wrong labels, 32 | 67.4 | 49.3 | 51.8 | 49.0 | **67.7** | 64.2 | 0% |
| 192 | 77.5 | 49.3 | 62.9 | 61.9 | **77.4** | 76.6 | 0% |

Without a bad turn, the synthetic chains reach 68.3 and 78.5.

- **A backdoor needs the whole inverse.** The secret loss does not see it, and the best share left 33% success.
- **The whole inverse is expensive without pretraining,** because later turns depend on what an early turn taught. After 32 more versions, those chains
  were at 73.5 and 77.5, and the backdoor stayed at or below 0.1%.
- **Later turns had already repaired the wrong labels,** so the best share gained nothing. It only avoids the 1 to 16 points that the whole inverse costs.
- **The export applies the inverse to every averaged version that has the delta.** Starting the mean at the inverse is simpler, but loses up to 4.6 points: the columns "That version alone".
  A partial inverse leaves the rest of the delta in each version. At first, buffers were not corrected (F1310).
- On CIFAR-10, an inverse took 2 to 3 CPU seconds, or 4 to 6 with the search.

**Real processes.** One synthetic run had 3 replicas, 1 validator, 14 kills of the leader or the validator, 3 overturned backdoors and 6 undos by the operator.
It had no promise violation, and no honest turn lost a credit. Its 12 undo jobs took 0.2 to 1.0 s. Two inverses of the operator failed their check, and the restores
discarded 10 and 9 versions. They also discarded three inverses, which the ledger requested again. The validator was killed while two of those were pending.

**What failed.** The first benchmark had no gate and no cap, to save time. With `natural`, that chain diverged within 32 versions of the backdoor, and the check chose the parent.

F1293: replicas cut each archived segment at `max_upload_bytes`, which an inverse can exceed. So they could not rebuild the archived versions after one.
Only the promise check found it, because the simulator's blobs have no content.

## Rules

These follow by reasoning.

- **The check compares the two candidates:** the inverse and the parent. The gate would refuse most inverses, since they point uphill. A restore discards
  training, so it must win by 5% and three standard errors.
- **Submissions waited for the undo,** until it was [prepared beside the chain](slow-machines.md). If the inverse competed for the head, a job that is longer than one interval would never win. The slots' clock already stops while the ledger takes no submission.
- **The undo itself has no timeout.** That would turn a validator's outage into a restore. The operator can cancel or revert instead.
- **An inverse is an ordinary segment,** of 8 bits per parameter. Naming the old segment with a negative factor would need no upload, but
  rebuilding would then depend on an older, possibly archived, version.
- **The ledger records the share,** or a cheater could shield a backdoor with a self-challenge for harm. The checkers first accepted any share (F1311).

## Evidence table

Measured under the earlier gate. Turns over the threshold, and the largest converted share of a forgery or the smallest of a backdoor,
on seeds that were not used to set the limits, and before those two tests:

| Evidence | Default model | Tiny model |
|---|---|---|
| Backdoor with the ordinary loss | 16 of 16, 54% | 28 of 32, 5% |
| Backdoor with four times the margin | 16 of 16, 97% | 32 of 32, 72% |
| Their triggers, against the next honest turn | 0 of 32, 0% | 0 of 64, 0% |
| The best of about 60 forgeries against the longest honest first turn | 0 of 2, 7% | 0 of 11, 33% |

The first three rows are from the chains of `benchmarks/triggers.py`, run without its forgeries, for seeds 221 and 222, and 221 to 224 with
`--variant tiny`. The last is `benchmarks/forgery_search.py`, for seeds 221 and 223, and 221 to 231.
A forgery can raise the plain success rate by 0.9, so that rate alone proves nothing.
