# F1747: thumbnails outlived their photos

**Found by** an independent, model-run test of the contributor's client. After `DATA` was moved to the trash, all 120 thumbnails stayed in the cache.

**Cause.** Only opening an index removed obsolete ones. A waiting contributor's snapshot also prevented the checkpoint that overwrites removed pages
(F1050).

**Fix.** Each `check`, `contribute` and service process removes obsolete indexes. While it waits in the queue, a contributor does so at each poll, and
restarts its snapshot. The index of another existing path to the same photos is still cleaned only at its next use, or after 90 days.

**Cost.** The index of a drive that is unplugged during the wait is built again.

**Test.** `test_waiting_contributor_keeps_no_excluded_thumbnail` and `test_next_command_erases_the_thumbnails_of_trashed_data` in
`tests/contributor/test_lasting_decisions.py`.
