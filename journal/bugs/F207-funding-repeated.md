# F207: `network fund` applied, failed, and said to repeat it

**Found by** an independent, model-run test of the operator's tools (promises C12 and O6).

**How it showed.** With a full disk on the operator's machine, `fund 500` committed and then printed "repeat this command". That funded 1,000.

**Cause.** The reference that makes a repetition harmless was named only after a network failure. Storing the checkpoint, printing and a signal can all follow the commit too.

**Fix.** The command prints its reference before it sends the request, and every I/O error names it.

**Cost.** One line on standard error.

**Test.** `test_funding_names_its_reference_before_and_after_a_local_failure` in `tests/end_to_end/test_outdated_views.py`.
