# F1927: after an interrupted `activate-rules`, contributors of short turns never got one

**Found by** an independent, model-run test of upgrades, at 32ba70ca. No release had it.

**Symptom.** Ctrl-C just after the activation had committed left `turn_timeout_ms` too short for [100 examples](F1741-turn-below-minimum.md). The
repeated command said that the rules were active, and did nothing.

**Cause.** The command sends two requests, and took the first as proof of the second.

**Fix.** It always checks the timeout.

**Cost.** It also extends a timeout that the operator has shortened since, if a machine of half the operator's speed could not meet it.

**Test.** `contributor/test_minimum_turn_timeout.py::test_repeated_activation_extends_a_timeout_that_an_interruption_left`.
