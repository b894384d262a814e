# F2227: `--new-data` stayed in effect after a confirmed submission

**Found by** an independent, model-run test of the clients. The fix of F2193 caused it, and no release had it.

**Symptom.** With 0 to 40 ms of jitter, the marker outlasted a turn. Under `epsilon`, later starts then skipped part of the comparison of [F1943](F1943-rolled-back-state-directory.md).

**Cause.** A poll that shows the submission cancels `submit_result`, which alone removed the marker.

**Fix.** The verdict also removes it, if the record has the turn's submission.

**Rejected, by argument.** Removing it at a start whose record is current would cancel a `--new-data` that has had no turn yet. So a process that ends before both events still leaves it until the next submission.

**Test.** `contributor/test_key_backup.py::test_new_data_ends_without_a_reply_to_the_submission`
