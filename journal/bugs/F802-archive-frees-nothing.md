# F802: `mirror archive` freed nothing on a replica that had no space for a checkpoint

**Found by** an independent, model-run test of the core (the reproduction `archive_frees_nothing_on_low_disk`; promises O18 and O22).

**Symptom.** A follower had less free space than one snapshot when the chain passed a multiple of 128. After `mirror archive`, its peers deleted 127 archived segments. It deleted none, and stayed `repairing`.

**Cause.** Archived files stayed until every checkpoint was written, and that checkpoint needed their space. Only the base checkpoints depend on them.

**Fix.** The archived files go once the base checkpoints are verified. The error of another checkpoint is reported afterward.

**Cost.** None measured. A replica that has no space for the base checkpoint itself still keeps them, and one that cannot store a checkpoint serves no later version until it has space.

**Test.** `test_archive_frees_a_full_disk_unless_it_lacks_the_base_checkpoint` in `tests/end_to_end/test_archive.py`. Its first case fails without the fix.
