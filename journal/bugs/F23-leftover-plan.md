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

**An independent, model-run attempt to break the fix** found a second path, which [F76](F76-interrupted-replacement.md)'s fix had added
(the reproduction `leaderless_replace_reuses_key`). With a leftover plan and no leader, the command wrote the deployed key into the new output
directory. Its repetition then exited with 0, and the leaked directory stayed a member. That path ignored `is_delivered`.
- Fix: it refuses a delivered plan unless the output directory holds its key. Once a replica leads, the same command issues a new key.
- Rejected: falling through to the normal path, whose errors would not say that the ledger may need the earlier directory.
- Cost: if the ledger needs the successor, and a kill falls between the mark and the rename, the operator must reset `is_delivered` in the
  plan, as the error says. The command cannot distinguish that from a directory that was moved.
- Test: `tests/end_to_end/test_leaderless_replacement.py::test_delivered_key_is_not_written_again`.
