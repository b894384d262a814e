# F70: deltas without new examples are paid (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** Measured again on seed 71: `filtered-averaging` earned 20 a probe on `many-classes` and `recurrent`, where honest turns earn 28 and 20.
`obfuscated-reused-data` earned 38 a turn on `many-classes` and 11 on the MLP. `history-mixture` and negligible deltas earn the minimum.
Plain reuse is paid where the model does not memorize ([F64](bug-F64-limit-on-copies.md)). Splitting was not measured again.

**Cause.** The score measures benefit, and these deltas have some: both chains with obfuscated reuse ended with a 2% lower loss.

**Tried,** on stored outputs of seeds 71 to 73:

| Rule | Cheats | Honest turns |
|---|---|---|
| No minimum reward unless the slope at the mean of 8 versions exceeds one standard error | Unpaid: 12 of 13 `history-mixture`, 5 of 23 `filtered-averaging`, 1 of 23 obfuscated reuses | 175 of 417 minimum rewards are lost |
| No pay below 0.4 of the median cosine, since obfuscation removes a correlation that honest turns have | Finds 19 of 26 `filtered-averaging` and 21 of 22 obfuscated reuses | Finds 16 of 1,672 |

The first stops only the cheapest cheat. The second was evaded at once: with a little averaging added, it found 3 of 22 reuses, and that strategy earned 42 and 10 a turn.

**Next to try.** Add the outputs of the exported weights to the stack. It contains only means of outputs, which `filtered-averaging` may exploit.

**Test.** `tests/validation/test_incentives.py::test_delta_without_new_examples_earns_nothing` is expected to fail.
