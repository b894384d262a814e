# F2161: the first test of harm ignored the reference turn

**Found by** offline measurements for [F2160](F2160-codec-stops-chain.md). It was not run on real processes.

**Symptom.** On a regression task with 64 outputs and an unusually good parent, a gate with 11 refusals accepted honest turns of 8 to 96 steps in 1 of 50 trials, even with an infinite reference harm.

**Cause.** The reference turn raised only the bound on harm. The test before it compares the mean harm with its deviation among examples. A loss that averages many outputs rises almost equally for all examples, so that deviation is small.

**Fix.** Both limits rise to the same multiple of the reference turn's harm, which the submission does not affect.

**Cost.** From the second refusal on, a turn that fails the first test also makes the gate train the reference, once for each parent.

**Test.** The case `equal-harm-to-all-examples` in `validation/test_stalled_gate.py`.
