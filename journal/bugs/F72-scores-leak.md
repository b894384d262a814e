# F72: scores leak the secret examples (open)

**Found by** a model-run review of the journal, from a simulation on logits.

**How it showed with real weights,** on the tests' classifier of about 10,000 parameters:

- Blind probing gained little. After 300 probes of filtered noise on a fixed head, their sum, weighted by the scores, earned the minimum. It lowered the
  secret loss by 0.083 and a test loss by 0.072. Only this one attack was built.
- One score tells whether a turn's 256 examples are secret, with an AUC of 1.0 over 48 turns. So a secret dataset that comes from a public source can be found, and then trained on.

**Cause.** Every score reads the same examples, and the reward must be public.

**Tried.** A secret random subset of 256 examples for each score. The AUC was 0.80 with 1,024 secret examples, 0.66 with 4,096, and 0.28 with 16,384, each with
a standard error of about 0.08. So it needs many more examples than operators must supply. Each audit would also evaluate 49 versions instead of one.

Coarser scores were then measured on 48 secret and 48 other turns of a new chain, whose median scores differ by a factor of 5.7:

| Published score | AUC |
|---|---|
| Unchanged | 1.0 |
| Capped at the honest upper quartile, median or lower quartile | 0.86, 0.71, 0.60 |
| Multiplied by 2 to the power of a normal value with a deviation of 1, 2 or 4 | 0.94, 0.81, 0.68 |

A cap at the median pays half of all honest turns the same, which rewards splitting, and such noise makes pay a lottery. Repeated probes would undo both.

**Why it stays open.** Training on the secret examples lowers their loss more than other training does, and pay must follow that loss. Only a much larger dataset dilutes the difference.
A new subset every few hundred versions would keep the cache, but needs that dataset too, and `rotate-secret` already provides it.

**Test.** `tests/validation/test_leakage.py::test_score_does_not_reveal_whether_examples_are_secret` is expected to fail.
