# F70: deltas without new examples are paid (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** Measured again on seed 71: `filtered-averaging` earned 20 a probe on `many-classes` and `recurrent`, where honest turns earn 28 and 20.
`obfuscated-reused-data` earned 38 a turn on `many-classes` and 11 on the MLP. `history-mixture` and negligible deltas earn the minimum.
Plain reuse is paid where the model does not memorize ([F64](F64-limit-on-copies.md)). Splitting was not measured again.

**Cause.** The score measures benefit, and these deltas have some: both chains with obfuscated reuse ended with a 2% lower loss.

**Tried,** on stored outputs of seeds 71 to 73:

| Rule | Cheats | Honest turns |
|---|---|---|
| No minimum reward unless the slope at the mean of 8 versions exceeds one standard error | Unpaid: 12 of 13 `history-mixture`, 5 of 23 `filtered-averaging`, 1 of 23 obfuscated reuses | 175 of 417 minimum rewards are lost |
| No pay below 0.4 of the median cosine, since obfuscation removes a correlation that honest turns have | Finds 19 of 26 `filtered-averaging` and 21 of 22 obfuscated reuses | Finds 16 of 1,672 |

The first stops only the cheapest cheat. The second was evaded at once: with a little averaging added, it found 3 of 22 reuses, and that strategy earned 42 and 10 a turn.

Three rules that use the mean of the last 8 versions' weights were replayed on seed 81 of six tasks and the tests' classifier. Cells are the share of the pay that remains.

| Rule | Honest | `filtered-averaging` | `history-mixture` | `distillation` | Obfuscated reuse |
|---|---|---|---|---|---|
| Its outputs join the stack (classifiers only) | 0.95 | 0.89 | 0.74 | 0.94 | 0.91 |
| No pay unless the slope there exceeds one standard error | 0.95 | 0.82 | 0.13 | 0.31 | 0.98 |
| No pay unless the turn lowers its measured loss | 0.81 | 0.34 | 0.35 | 0.30 | 0.79 |

None was kept. Each takes honest pay, and leaves the two cheats that earn most profitable. Obfuscated reuse lowers the export's loss as honest turns do, so no measure of benefit can find it.

**Padded copies.** On two chains of the tests' classifier, the gate refused 72 of 72 scaled copies of surviving deltas. Padded with a shift of all logits, 39 of 72 passed, with rescaled
hidden units 41, and with noise in the weights of dead units 37. None earned more than the minimum of 2 credits.

**Tests.** `tests/validation/test_incentives.py::test_delta_without_new_examples_earns_nothing` and `test_padded_copies.py::test_padded_copy_is_refused` are expected to fail.

**The loosened test is back.** `test_padded_copy_earns_at_most_the_minimum` allows 2 credits again. A sixth of the copies earned the minimum of 5, until the reward [followed the size](F1809-scaled-delta-earns-most-of-the-pay.md). It passes now.
