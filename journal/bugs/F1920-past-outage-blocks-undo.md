# F1920: after an outage of the archive had ended, an undo stopped the chain

**Found by** an independent, model-run test of the core, at 21e9e3c1.

**Symptom.** A validator with an empty disk started during an outage of 2 s. Any later `network undo` of an archived version blocked all submissions
until that validator restarted.

**Cause.** A version that could not be read stayed lost for all of the validator's readers until a restore ([F880](F880-lost-ancestor.md)). The
retries of [F1709](F1709-unread-delta-stored-as-zero.md) read it again, but told no other reader. Gates and challenges also kept their shortened
lineages.

**Fix.** Each attempt of an undo starts without known losses. A version that the recorder has read is no longer lost for anyone.

**Cost.** While the archive is really down, each attempt of an undo waits for a download timeout.

**Tests.** `validator/test_lost_ancestors.py::test_undo_reads_versions_that_a_past_outage_made_lost` and
`validator/test_delta_recorder.py::test_successful_retry_ends_the_loss_for_all_readers`.
