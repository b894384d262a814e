# F2173: a printed remedy overwrote a machine's record of used examples

**Found by** an independent, model-run test of the fix of [F1943](F1943-rolled-back-state-directory.md), which caused it. No release had it.

**Symptom.** Two machines shared an account under `epsilon`. The first was told to copy the other's record over its own, and then published 100 of its
104 photos again.

**Cause.** The refusal reused the advice for an empty directory.

**Fix.** A directory that has a record is told to copy nothing if both have taken turns, and to use `--new-data`.

**Cost.** None.

**Test.** `contributor/test_privacy_terms.py::test_outdated_record_stops_private_turns`
