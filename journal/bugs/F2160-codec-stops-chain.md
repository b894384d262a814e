# F2160: with long turns, one good version stopped the chain for good (partly fixed)

**Found by** an independent, model-run test of the operator's tools, at 922eb0e7. It is the rest of [F1961](F1961-good-version-stops-chain.md), and the fix of [F1923](F1923-overfitted-reference-turn.md) made it more likely. No release had it.

**Symptom.** On a regression task with little noise and turns of 2,000 steps, two turns at a tenth of the rate lowered the loss from 0.00048 to 0.00015. The gate refused 24 of 24 stock turns in 4 of 5 runs, and both clients exited.

**Cause.** The reference turn was not what a stock client submits. Rises of the loss in millionths, on a parent with a loss of 189, for two turns on fresh examples:

| Steps | 16 | 250 | 2,000 | 8,000 |
|---|---|---|---|---|
| Before the codec | 411, 366 | 639, 254 | 195, 161 | 256, 497 |
| At 2.25 bits, the default | 379, 330 | 766, 227 | 449, 355 | 1,204, 961 |
| At 0.27 bits | 89, 2 | 1,250, 282 | 21,003, 20,038 | 74,537, 73,949 |

1. It was not encoded, and the codec's error grows with the delta.
2. It had `step_count` steps, and a fast client trains 4 times as many.
3. It was one noisy measurement, at the end. By then, memorizing had hidden the noise on its own examples: 113 against 349 on others, and 0 against 106 in the reproduction.

**Fix.** After 8 steps and each doubling, the reference is encoded and scaled to the cap as by a client. The largest harm counts, each still limited by that of its own examples.
After 8 refusals, and in a challenge, it has `max_step_count` steps. The bits are those of the genesis record, because stored limits have the default of 2.25 in every network.
The cap also keeps a diverging reference from lifting the bound above the harm of any valid honest turn. The same measurements showed [F2161](F2161-first-test-ignores-reference.md).

**Rejected by reading.** Extrapolating the codec's error to the longest turn needs no training, but at few bits it reverses a useful delta, and would lift the bound of a healthy chain.

**Result.** One run each, on real processes:

| Reproduction | Result |
|---|---|
| This one | A version after 8 refusals |
| With 131,072 secret examples; with `turn_seconds = 6` | After 6; after 11 |
| F1961 | 11 more versions |
| F1961 with a warm-up, at a rate of 0.003 because `init` now refuses 0.006 | 12 refusals and one version |
| F1923, extended to 14 attempts | All refused. The longest reference has a harm of 0. |
| F1701 | The accuracy stayed at 48.5%. |
| F1923 on `next-byte`, two runs | Refused 8 and 7 times. **The verdict under the longest reference was not seen:** both runs ended after waiting about 90 s for it. |

**Cost.** Two encodings at most and 512 forward passes for each doubling. A parent with 8 refusals costs the validator a second reference of 4 turns' steps, and so does each test of a challenge that finds harm.
Anybody can cause the former with free refusals. On `next-byte` with 400 steps and a loaded machine, the first reference took 34 and 49 s.
If that exceeds `gate_timeout_ms`, the turn is voided at no cost, and the next gate has the result. A stalled gate admits twice the harm of the worst length, also from a cheater.

A third run on `next-byte`, with a longer timeout, refused all 12 attempts. One turn was voided while the longest reference trained for 2 minutes.

**That fix caused [F2176](F2176-encoded-reference-lifts-bound.md),** so the encoding and the further steps now end with the first epoch. This reproduction then had a version after 7 refusals.
With 1,024 secret examples, turns of 1,000 steps at 0.3 bits stay refused, which is an expected failure.

**Not covered.** A client with a slow uplink sends as few as 0.27 bits. Its choice must not widen a limit, so such long turns stay refused on such a parent.

**Tests.** `validation/test_stalled_gate.py`, `validation/test_reference_turns.py`, `validator/test_reference_length.py`.
