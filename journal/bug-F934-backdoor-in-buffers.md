# F934: a backdoor in a model's buffers was taken for a dormant one

**Found by** a developer, from a lead of an independent, model-run review. The fix of [F505](bug-F505-dormant-backdoor.md) caused it.

**How it showed.** Offline, on the tiny classifier with three BatchNorm layers, a cheater trained honestly and then optimized the running statistics within the gate's limits.
The trigger converted 89% to 99% of the examples, and none of 12 was upheld. On real processes after 40 versions, the gate accepted six, and all survived their true trigger.
Only custom tasks have both buffers and evidence.

**Cause.** The test on older versions added only the change of the parameters.

**Fix.** It also applies the change of each buffer: as a difference, as a ratio if the buffer is non-negative, and as the new value if it is not a float. All 12 are now upheld, and all six overturned.
After only 6 versions, 3 of 4 still survived, against 4 of 4 before. Young chains are a known part of [F624](bug-F624-disguised-backdoor.md).

**Cost.** An honest turn's statistics now count against it too. Offline, 12 forged triggers against skewed honest turns converted no example.
Of 12 accomplices who hid a backdoor behind statistics that an honest turn resets, 3 had sufficient evidence. The older versions and the reference turns each dismissed all 3.

**Test.** `tests/validation/test_buffer_evidence.py`.
