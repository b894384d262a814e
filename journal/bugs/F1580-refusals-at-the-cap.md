# F1580, F1581: honest turns are refused near a plateau (open)

**Found by** the first [long chain](../long-chain.md), which refused 311 of 808 honest turns, and by the [comparison of custom tasks](../plateau-pay.md#against-the-release) with 0.3.0.
A model-run reading of the history found that the chain had then changed its optimizer, and that the test of honest refusals had been deleted.

| Id | On the tests' classifier | Target | Cause |
|---|---|---|---|
| F1580 | With a fifth of random labels and `whitened-muon`, 23 of 80 turns are refused, and none of the first 16 | 3% | [The penalty at the cap](../bounded-gate.md#refusals-at-the-cap-f1580-open) leaves no margin for a slope near 0 |
| F1581 | With AdamW, 23 of 216 turns in six chains | 2%, which the gate of 0.3.0 met | Not bisected. The gate was redesigned in between. |

**Tried, and not kept.** Each trades refused honest turns for accepted cheats. Three chains of 80 versions of the tests' classifier with `whitened-muon`, two of them with random labels, and about 32 probes of each strategy:

| Gate | Honest turns refused | `obfuscated-averaging` accepted | Its mean credits in each chain | `sign-flip` accepted |
|---|---|---|---|---|
| Unchanged | 17 of 257 | 11 | 0.5, 1.5, 0.5 | 7 |
| The penalty at the cap counts only in the test at the midpoint | 22 of 262 | 22 | 0.9, 1.5, 1.5 | 7 |
| No such penalty at a steered rate | 7 of 247 | 23 | 1.6, 5.4, 1.2 | 11 |

For F1581, 7 of the 10 refusals in two chains of 85 AdamW turns were for `harm`. Doubling the limit of the first test of harm, which the table's last row also had, changed no verdict there. So they probably come from the bound that no submission affects, which stops F1701.

The scenario of the long chain has its optimizer and its cheaters again, and the deleted test is back.

**Tests.** In `tests/validation/test_honest_turns.py`, both expected failures: `test_few_preconditioned_turns_are_refused_near_a_plateau` and `test_few_honest_turns_are_refused`.
