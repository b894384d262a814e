# F969: a restart during a turn indexed all new photos inside that turn (partly fixed)

**Found by** an independent, model-run test of the clients as a lead, and reproduced by a developer.

**How it showed.** The client was killed in a turn with a deadline of 12.5 s, 9,000 files were added to `DATA`, and it was restarted. It withdrew for lack of time, and paid 10. Without the files, the turn was accepted.

**Cause.** A restart skips the indexing before the queue, so the trainer's first load decoded every new file.

**Fix.** In a turn, the first load decodes in parts, as in [F961](F961-renamed-album-ends-contribute.md).

**Result.** The load of that case took 4 s on a loaded machine. With the restart, that was still too long for the deadline, and the turn paid 10 in three runs.
With a deadline of 30 s, the turn was accepted. That setting was not measured without the fix. A load that outlasts the deadline is the open part of F666.

**Cost.** With any task, one more reload follows such a turn.

**Test.** `test_restart_in_a_turn_decodes_as_many_photos_as_it_needs` in `tests/contributor/test_unfinished_files.py`.

**Still open.** A restart scans every new file and decodes one part of them, even if the index has enough unused photos.
`test_restart_in_a_turn_spends_no_time_on_unneeded_photos` in the same file shows the decoding, and is expected to fail.

**Superseded.** Without fees, this code and its tests were [deleted](../contributor-under-slots.md).

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed
`test_restart_in_a_turn_decodes_as_many_photos_as_it_needs`, `test_restart_in_a_turn_spends_no_time_on_unneeded_photos`.
