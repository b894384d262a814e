# F105: `demo` resumed a network that its operator had paused

**Found by** an independent, model-run browser test (promise O7).

**How it showed.** `network pause` during `demo` was undone at once.

**Cause.** The simulation pauses for its own reasons, and ended any pause for which it had none.

**Fix.** It ends only a pause that it began. Its stall timeout does not run during another.

**Cost.** A paused demo waits until `network resume` or Ctrl-C.

**Test.** `tests/simulation/test_operator_pause.py`.
