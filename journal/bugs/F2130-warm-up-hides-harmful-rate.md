# F2130: a long warm-up hid a harmful learning rate from `init`

**Found by** an independent, model-run test of the gate, as a lead: with a warm-up of 100 steps, `init` selected a rate at which 8 honest turns in a row were refused.

**Cause.** The trial turns of [F1491](F1491-harmful-fixed-rate.md) have 16 steps, so they ended at 16% of the rate that a real turn reaches.

**Fix.** The warm-up has the same share of a trial as of a turn with `step_count` steps. A warm-up of at most 2 steps, as in every default, is unchanged.

Each cell is one offline chain of 16 honest AdamW turns of 200 steps on the tests' classifier. It has the checked rate, the refused turns and the export's loss.

| Warm-up | Rate before the check | Before | After |
|---|---|---|---|
| 2 | 0.1 | 0.025; 3; 0.021 | Unchanged |
| 100 | 0.1 | 0.1; 15; 0.568 | 0.025; 5; 0.017 |
| 100 | 0.03, searched | 0.03; 6; 0.029 | Unchanged |
| 400 | 0.1, searched | 0.1; 9; 0.050 | 0.05; 3; 0.021 |

**Left as it is.** The search for a rate and the 16 reference steps of `measure_limits` keep the whole warm-up. So honest turns have 8 to 10 reference norms instead of 2.
The remaining refusals also occur without a long warm-up ([F1581](F1580-refusals-at-the-cap.md)).

**Cost.** `init` and `network set-recipe` now refuse a specified rate that passed only because of its warm-up.

**Test.** `test_long_warm_up_hides_no_harmful_rate` in `tests/validation/test_rate_limit.py`.
