# F1923: an overfitted reference turn lifted the bound on harm

**Found by** an independent, model-run test of verdicts and pay, at 21e9e3c1. The fix of [F1961](F1961-good-version-stops-chain.md) caused it, and no release had it.

**Symptom.** With 1,100 secret examples and turns of 2,000 steps, the fourth attempt of [F1701](F1701-norm-widens-harm-limit.md)'s delta took the
model to chance. A stock client with data of another population passed the same gate. After `rotate-secret` to a larger dataset, a challenge
overturned that turn, and its honest author forfeited.

**Cause.** The reference turn ran all of `step_count` on the secret examples, and repeated them up to 150 times. Its harm on the held-out ones was 5.1
nats, and a stalled gate accepts twice that. On the larger dataset it did not overfit, so the challenge had a far lower limit than the gate.

**Fix.** It reads each example once. The recipe's `epoch_limit` was rejected: it is 20 for some presets, and the reference only has to show the noise
of the learning rate.

**Cost.** With few secret examples, the reference is shorter than an honest turn. In one run of the reproduction of F1961, 3 of the first 12 stock turns
were accepted, against 5 of 19 before.

**Test.** `validation/test_reference_turns.py`.
