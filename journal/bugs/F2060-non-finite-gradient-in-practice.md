# F2060: one non-finite gradient ended `contribute` and `network init` with a traceback

**Found by** an independent, model-run test of the fix of [U24](U24-non-finite-loss.md). No release had it.

**How it showed.** A custom task had a `sqrt` in its loss, and row 0 of 6,000 had a NaN gradient. Every start ended with "Trying to backward through the graph a second time".
The row had to be among the evenly spaced ones on which the backend is selected.

**Cause.** The practice step assumed one forward pass, and always returned the losses of the first. The search for the non-finite example runs more passes, which then received a freed graph.
With a non-finite loss instead, every pass received that NaN, so no backend agreed with the slow reference.

**Fix.** Each pass returns its own losses. If the reference skips an example, the other examples replace it, and the reference runs again. So all backends are compared and timed on the same finite batch, and the practice names the example once.

**Cost.** One more reference step at the start, only with such an example.

**Test.** `test_fastest_backend_is_selected_despite_non_finite_examples` in `tests/tasks/test_non_finite_losses.py`.
