# F67: ordinary backdoor (open)

**Found by** an independent, model-run test of the gate and pay.

**How it showed.** A true challenge of a backdoor with the ordinary loss is dismissed.

**Cause.** `min_score_rise` is above the rise of most such backdoors.

**Test.** `tests/validation/test_backdoors.py::test_ordinary_backdoors_are_overturned` is expected to fail.
