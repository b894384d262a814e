# F934: a backdoor in a model's buffers was taken for a dormant one (open)

**Found by** a developer, from a lead of an independent, model-run review. The fix of [F505](F505-dormant-backdoor.md) caused it.

**How it showed.** Offline, on the tiny classifier with three BatchNorm layers, a cheater trained honestly and then optimized the running statistics within the gate's limits.
The trigger converted 89% to 99% of the examples, and none of 12 was upheld. On real processes after 40 versions, the gate accepted six, and all survived their true trigger.
Only custom tasks have both buffers and evidence.

**Cause.** The test on older versions added only the change of the parameters.

**Tried, and undone.** That test also applied the change of each buffer. All 12 were then upheld, and all six overturned, but an honest turn's statistics counted against it too.
Forged triggers overturned none of 24 honest turns offline, and none of 32 on real processes. A third, independent, model-run test tuned its trigger on the published child, after one accomplice's turn.
It overturned 2 of 2 scripted honest turns with a color cast, in one network, and they forfeited 400. The former validator dismissed both. Four stock turns at other settings survived either way.
An honest forfeit is worse than a paid cheat, so the fix was undone.

**Test.** `tests/validation/test_buffer_evidence.py` is expected to fail.
