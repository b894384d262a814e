# F338: bfloat16 was used above its error limit

**Found by** an independent, model-run test of the clients (promise K26).

**How it showed.** On a regression with targets near 100, its losses on the head had an error of 20%, against a limit of 10%.

**Cause.** Backends were compared only on random weights, whose large losses hide the rounding.

**Fix.** Each session compares the losses of one batch on its own weights, and changes to float32 above the limit. Gradients are still compared on random
weights only, because near a minimum their relative error means nothing.

**Cost.** Two forward passes at the start of each turn in bfloat16.

**Test.** `test_session_checks_bfloat16_on_its_own_weights` in `tests/tasks/test_backends.py`.
