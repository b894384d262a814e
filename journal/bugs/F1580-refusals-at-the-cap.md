# F1580, F1581: honest turns are refused near a plateau (F1580 partly fixed, F1581 open)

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

## The client stops at the reference norm

**Fix.** Under a steered rate, the stock client scales a delta to one reference norm instead of 1.5. The gate's penalty is then 0.8 standard errors instead of 1.8, and the gate is unchanged.
Only the encoded delta and public limits decide the factor. Recipes with `epsilon` were not measured, and keep the gate's cap. So do all simulated cheaters.

The norm was chosen on seeds 1 to 3 of the tests' classifier, in nine chains of 120 turns with `whitened-muon` for each row:

| Highest norm | Refused of 1,080 | Final loss: random labels; the same with mixed sizes; clean labels | Loss after 15 turns, clean labels |
|---|---|---|---|
| 1.5 | 186 | 0.934; 0.947; 0.0140 | 0.117 |
| 1.1 | 96 | 0.930; 0.946; 0.0143 | 0.114 |
| 0.8 | 54 | 0.931; 0.952; 0.0156 | 0.138 |
| 0.6 | 37 | 0.920; 0.954; 0.0154 | 0.165 |

So the target of 3% needs a norm that slows learning. The reference norm lies between the harmless row and the first slow one, and is no new constant.

**Result,** on seeds 11 to 14. Each row has eight chains of 108 honest turns, and in four of them six strategies take every tenth turn. Cells are before; after.

| Tests' classifier | Honest: refused of 864 | Without pay | Mean credits | Final loss | With cheaters | Cheats accepted, of 48 | Their mean credits |
|---|---|---|---|---|---|---|---|
| Random labels, 768 examples | 156; 37 | 233; 171 | 10.4; 13.7 | 0.932; 0.933 | 0.927; 0.933 | 13; 7 | 0.5; 0.6 |
| Random labels, 100 to 1,500 | 96; 53 | 220; 197 | 13.2; 14.0 | 0.952; 0.954 | 0.958; 0.950 | 15; 14 | 1.2; 1.3 |
| The same with `natural` | 42; 21 | 162; 145 | 14.8; 14.9 | 0.958; 0.963 | 0.960; 0.962 | 15; 9 | 0.8; 0.4 |
| Clean labels, 768 examples | 111; 59 | 375; 381 | 6.0; 6.1 | 0.0178; 0.0158 | 0.0183; 0.0165 | 15; 12 | 1.1; 0.3 |

In all, refusals fell from 11.7% to 4.9%. [The comparison with 0.4.0](../release-verdicts.md) has photos, chat and speech, where the gain is smaller and the loss 0 to 0.3% higher.

**Cost.** A delta between 1 and 1.5 reference norms is now encoded twice within the slot, as larger ones already were. That was not timed.
Steering answers with a higher rate, by 23 to 53% with random labels, and the limits for cheaters grow with the rate. Clients of 0.4.0 keep their refusals.

**The same at a fixed rate was rejected (F1581).** In four AdamW chains of 80 turns on seeds 1 and 2, one reference norm cut refusals from 37 to 11, and raised the final loss by 4 to 27%.
Nothing steers the rate back up there. A line search on the contributor's own examples was not built, because those cannot show the harm of their own skew.

**Tests.** `test_client_limits.py` in `tests/validation` and `tests/contributor`. In `tests/validation/test_honest_turns.py`, both expected failures: `test_few_preconditioned_turns_are_refused_near_a_plateau` and `test_few_honest_turns_are_refused`.

**Only under rules 5.** An independent, model-run test found that against servers of 0.4.0 the scaling raised refusals from about 40% to 56 and 61%, probably because their steering answers it with a rate factor of up to 4.
On new servers, they fell from 31% to 10%. The client now keeps the gate's cap for a turn of rules 4. That run was not repeated.
