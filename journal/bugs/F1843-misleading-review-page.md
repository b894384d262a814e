# F1843: the review page misled in smaller ways

**Found by** an independent, model-run test of the review page in Chromium. New files never appeared, some decisions had no effect, and counts omitted
subdirectories.

**Cause.** The list was read only at the start and after a decision, and the server checked little.

**Fix, in part.** The list follows the files. Restoring a photo inside an excluded album, and confirming without a suggestion, give a reason. Album
counts include subdirectories, and the button shows the count. A failed change of view leaves no cards. Still open: the page does not mark photos that
a turn has published, an excluded conversation keeps its old line number, and a label cannot be removed.

**Cost.** While the page is open, scans use up to a tenth of one core.

**Test.** `test_new_files_appear_without_a_decision`. `test_excluded_conversation_has_its_current_line` is expected to fail.
