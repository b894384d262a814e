# F1926: a printed remedy overwrote a single replica's only intact log

**Found by** an independent, model-run test of the fix of [F2020](F2020-intact-log-is-refused.md), which caused it. No release had it.

**Symptom.** An operator moved `log.sqlite.damaged-1` back, but not its `-wal` file, which the message did not name. The next start advised moving
that file to `log.sqlite`. All 13 entries were then gone.

**Cause.** The message named the first file that was set aside, and always the same target.

**Fix.** It names both files of the first salvage, each with its own target, also if the salvaged log is empty.

**Cost.** None.

**Test.** `replica/test_disk_trust.py::test_remedy_moves_each_file_to_its_own_name`.
