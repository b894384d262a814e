# F1843: the review page misled in smaller ways

**Found by** an independent, model-run test of the review page in Chromium. New files never appeared, some decisions had no effect, and counts omitted
subdirectories.

**Cause.** The list was read only at the start and after a decision, and the server checked little.

**Fix.** The list follows the files. Restoring a photo inside an excluded album, and confirming without a suggestion, give a reason. Album
counts include subdirectories, and the button shows the count. A failed change of view leaves no cards. An item that a turn has used says so,
and an excluded conversation shows its current line.

"Remove label" stores an empty label, which follows the photo like any other. A class that comes from the directory is refused with that reason.

**Limit.** A copy of a used item that has since left DATA is not marked, although no turn uses it.

**Cost.** While the page is open, scans use up to a tenth of one core.

**Test.** `test_new_files_appear_without_a_decision`, `test_excluded_conversation_has_its_current_line` and, in Chromium, `test_page_marks_a_photo_once_a_turn_has_used_it`.
`test_label_can_be_removed` and `test_page_removes_only_a_label_from_a_decision` cover the removal.
