# F1716: the verdict of a cancelled undo applied to the next one

**Found by** an independent, model-run test of suspected losses, on real processes.

**Symptom.** `undo 3`, `cancel-undo 3` and `undo 3 --partial` subtracted 100% where the best share was 0%, and the loss went from 0.34 to 0.73.

**Cause.** `ReportUndo` named the turn and the head, but not the terms of its job. A failure, which restores the parent, was not compared with the
terms at all.

**Fix.** Under rules 5, its `subject_hash` also covers `min_percent`, `max_percent` and `can_restore`. A new field was not used, because replicas of
0.4.0 refuse unknown fields in a request.

**Cost.** It needs rules 5. An outdated job is run again.

**Test.** `test_verdict_of_a_cancelled_undo_does_not_answer_a_partial_one` and `test_restore_does_not_answer_an_undo_that_can_no_longer_restore` in
`tests/ledger/test_undo.py`.

**What failed.** The first version of this fix stopped the chain, as an independent, model-run test of it showed. The leader kept the first job of each id. A second undo of an
older version, or `activate-rules`, changed the terms but not the id, so every verdict was refused. A job whose terms change is now replaced
(`tests/scheduling/test_undo_jobs.py`). The simulator had not reported it.
