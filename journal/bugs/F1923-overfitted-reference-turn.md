# F1923: an overfitted reference turn lifted the bound on harm

**Found by** an independent, model-run test of verdicts and pay, at 21e9e3c1. The fix of [F1961](F1961-good-version-stops-chain.md) caused it, and no release had it.

**Symptom.** With 1,100 secret examples and turns of 2,000 steps, the fourth attempt of [F1701](F1701-norm-widens-harm-limit.md)'s delta took the
model to chance. A stock client with data of another population passed the same gate. After `rotate-secret` to a larger dataset, a challenge
overturned that turn, and its honest author forfeited.

**Cause.** The reference turn ran all of `step_count` on the secret examples, and repeated them up to 150 times. Its harm on the held-out ones was 5.1
nats, and a stalled gate accepts twice that. On the larger dataset it did not overfit, so the challenge had a far lower limit than the gate.

**What failed.** The first fix ended the reference after one epoch. An independent, model-run test of it gave the recipe a warm-up of 200 steps. The reference then never reached the rate whose noise it is to show,
and F1961 returned: 24 of 24 stock turns were refused. The recipe's `epoch_limit` would have had the same fault, and is 20 for some presets.

**Fix.** The reference has all of its steps again. Its harm counts only as far as its own training examples have it too: the noise of a learning rate raises both losses, and memorizing only one.

**Result.** One run each: the data-free delta was refused 8 times of 8, and the other population's turns 12 of 12. Both reproductions of F1961 pass, the one with the warm-up at its twelfth turn.

**Cost.** 512 more forward passes for each reference turn.

**Tests.** `validation/test_reference_turns.py`.
