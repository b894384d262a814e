# F1765: `init` and `set-recipe` passed no honest turn through the gate or the audit

**Found by** a model-run review of deleted checks, and an independent, model-run test of the core.

**Symptom.** `init` accepted tasks whose every audit raised or scored 0 (F1764, F1802), and limits that refused 10 of 10 honest turns (F1490). With a fingerprint of 32 digits, it wrote a genesis entry that no replica could decode.

**Cause.** The trial turns were deleted together with the warm-up that had refused Whisper ([F1060](F1060-whisper-calibration.md)).

**Fix.** `operator/trial_turns.py` runs on the decoded limits and metric. It splits the secret examples: up to 2,048 judge, and the others train.

1. One turn has `max_step_count` steps. The command fails if three of those fail the self-check. Its refusal counts only if it needed no more epochs than the recipe allows, and the turns of step 2 are then as long.
2. Ordinary turns follow until the gate accepts one, which is audited. As in a network, each refusal widens the next limits. Three refusals give a warning, and eight an error.
3. One steering report, with a new metric, must succeed.

`init` also checks the fingerprint before it trains, and decodes the genesis entry before it writes it.

**Why these rules.** The old check trained up to 16 consecutive turns on the operator's examples, which version 0 already knew, and failed at a quarter of refusals. Speech has 19% in a working network.
The new one uses unseen examples, and asks only what the network needs: that a child of the head is accepted. So it passes a recipe with many refusals, with a warning at most.

**Cost.** About five turns of training, one secret gradient, one metric and two reference turns, in `init` and in `set-recipe --secret-data`.

**Whisper.** `init` accepted the real Whisper-Tiny with `step_count = 16`, on 1,330 pairs of pseudo-words that eSpeak NG spoke in Swahili, which resembles F1060's second case.
The trial turns took 85 s of about 16 minutes, on four shared cores.

**Test.** `operator/test_trial_turns.py`.
