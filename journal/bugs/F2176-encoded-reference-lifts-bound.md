# F2176: the encoded reference turn lifted the bound on harm

**Found by** an independent, model-run test of the fix of [F2160](F2160-codec-stops-chain.md), which caused it. No release had it.

**Symptom.** With 0.6 bits a parameter and 1,100 secret examples, a delta without data took the loss from 1.28 to 2.77 after 11 refusals. A stock turn
on foreign data passed too, and after `rotate-secret` a challenge took its deposit.

**Cause.** A reference turn of 8,000 steps memorized its 844 examples. The codec's error of that large delta harmed all examples, so the limit by its
own ones no longer helped: its harm was 2.9, against 0.1 with 400,000 examples.

**Fix.** The reference is encoded, and exceeds `step_count`, only within its first epoch. Beyond that it is measured once, unencoded and scaled to the
cap. Its harm is then 0 in this case, and both reproductions have every attempt refused. One earlier rerun showed the bug, most likely because its
validator started while the fix was briefly removed to see the new tests fail.

**Cost.** A part of F2160 is open again. Its test of the longest turn now has 65,536 secret examples, and the case with 1,024 is an expected failure.
A stopped chain is the smaller harm, since the operator can change the recipe.

**Test.** `validation/test_stalled_gate.py::test_codec_error_of_a_memorizing_turn_does_not_count`

A model-run review found that F2160's expected failure also hid two refusals in this configuration. They are now a passing test. Both held without this fix, so
`test_memorizing_reference_turn_admits_no_damaged_layer` adds a delta that the gate accepted before it.
