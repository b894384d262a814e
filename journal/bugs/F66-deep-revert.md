# F66: a deep revert emptied the copy detector

**Found by** an independent, model-run test of the ledger's rules, scheduler and validators.

**How it showed.** After a revert of 260 versions, the mean of the last 8 surviving versions was accepted.

**Cause.** The follower dropped the undone samples, and never loaded the older versions that had become the newest. Every smaller revert shortened the history too.

**Fix.** That of [F65](F65-copy-after-a-start.md): each gate loads whatever the ancestry of its parent lacks. The follower keeps 64 spare samples, so that a small revert loads nothing.

**Cost.** The first gate after a deep revert waits for a replay, and its turn is voided for free if that exceeds `gate_timeout_ms`. If those versions are archived, it needs the archive.

**Test.** `tests/validator/test_following.py::test_deep_revert_keeps_surviving_and_undone_versions`. It uses the follower's new interface, so it cannot run on the old code.
The reproduction `deep_revert_empties_copy_detector` passed three times.

**Removed tests.** Commit ca8f1255 ("Measure a score's standard error at the gradient's anchor, and test the auditor and the pay scale") removed
`test_deep_revert_keeps_surviving_and_undone_versions`. `validator/test_audits.py::test_old_deltas_are_not_paid_after_a_deep_revert` covers it now.
