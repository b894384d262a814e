# F812: `mirror archive` frees nothing on a follower without space for a segment

**Found by** an independent, model-run test of the fix of F802 (the reproduction `archive_frees_nothing_on_full_disk`; promises O18 and O22).

**Symptom.** In two of three runs, the peers deleted 127 blobs, and the full follower deleted none within 60 s. It stayed `catching_up`, with `cannot store blob` as its `repair_error`.

**Cause.** A follower appends an entry only after it has stored the entry's blobs. The archive's entry follows one whose segment does not fit.

**Open.** By reading, neither possible fix is safe, so none was tried:

- Appending the entry without its segment breaks the rule that an entry in a log implies its blobs, on which commits and elections rely.
- Deleting on a peer's report, before the archive's entry is in the log, leaves earlier entries without their blobs. The follower's `acknowledgment_limit` would fall below
  entries that it has acknowledged, at the latest after a restart. It may also lack the base checkpoint, which it must verify before it deletes the segments.

No data is lost, and the other replicas continue. The remedy is to [free other space](../../docs/recovery.md) on that disk.

**Test.** `test_archive_frees_a_follower_without_space_for_a_segment` in `tests/end_to_end/test_archive.py` is expected to fail with a full disk, and passes without.
