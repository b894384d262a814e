# F23: a leftover plan made the next replacement reuse the old key

**Found by** an independent, model-run test of restores and machines, with the reproduction `leftover_plan_reuses_key`.

**How it showed.** A replacement was killed just after its directory had appeared, and the operator deployed that directory. The
next replacement exited with 0, wrote the same key and generation, and revoked nothing.

**Cause.** The plan did not say whether its key had left the operator's directory, so any later command resumed it.

**Fix.** The plan is marked as delivered before the directory is renamed into place. A delivered plan is resumed only if the output
directory holds its key. The command then says that it completed the earlier replacement, and that those keys stay valid. In every
other case it issues a new key and generation. A plan of the previous release counts as delivered.

**Rejected.**
- Storing the output path: the manual says to move the directory, so the next command can have the same path.
- Deleting the plan before the rename: a repetition after a kill would fail on the full directory.

**Cost.** A kill between the mark and the rename uses up one generation. The previous release cannot resume a plan of this one.

**Test.** `tests/end_to_end/test_revocation.py::test_delivered_key_is_not_issued_again`.
