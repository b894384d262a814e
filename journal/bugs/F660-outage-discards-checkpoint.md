# F660: an outage discarded a partly downloaded checkpoint

**Found by** an independent, model-run attempt to break the fix of [F502](F502-long-checkpoint-download.md).

**How it showed.** A replica that lacked its base checkpoint lost half of the download to an outage of its link, and started again from the first byte.
On a link that fails more often than one download takes, it would never get the base.

**Cause.** The temporary file belonged to one attempt at one source, and an attempt that added no byte deleted it.

**Fix.** The rebuilder keeps the file of each checkpoint that the replica must store, and the next attempt resumes it, from any peer or the archive.
If the hash of a resumed file is wrong, the same source is asked for the whole file. Otherwise it would count as having no copy, and the replica could become active without its base.
A source that is shorter than the kept bytes has no copy. The file is deleted once the checkpoint is stored or no longer needed.

**Result.** With real processes and an outage of 45 s halfway through 34 MB, the replica discarded 49% and was current after 222 s. It now discards nothing, and took 194 s.
In both runs it also downloaded a later checkpoint that it could have rebuilt.

**Cost.** A kept file occupies at most the space of its checkpoint. A restart of the replica still discards it. A contributor's downloads already survived both.

**Test.** `test_outage_keeps_a_partly_downloaded_base_checkpoint` in `tests/end_to_end/test_long_downloads.py`.

**A later lead:** a failure discarded the incomplete chunk of up to 4 MiB, so a link that always failed sooner made no progress. Those bytes are now kept (`test_bytes_of_an_incomplete_chunk_are_kept`).
A source that times out with less than 4 MiB is still left for the next one.
