# F1843: the review page misled in smaller ways

**Found by** an independent, model-run test of the review page in Chromium. New files never appeared, some decisions had no effect, and counts omitted
subdirectories.

**Cause.** The list was read only at the start and after a decision, and the server checked little.

**Fix, in part.** The list follows the files. Restoring a photo inside an excluded album, and confirming without a suggestion, give a reason. Album
counts include subdirectories, and the button shows the count. A failed change of view leaves no cards. An item that a turn has used says so,
and an excluded conversation shows its current line.

**Still open.** A label can be replaced, and its photo excluded, but the page has no control that removes it. An unused copy of a used item is not marked.

**Cost.** While the page is open, scans use up to a tenth of one core.

**Test.** `test_new_files_appear_without_a_decision`, `test_excluded_conversation_has_its_current_line` and, in Chromium, `test_page_marks_a_photo_once_a_turn_has_used_it`.
`test_label_can_be_removed` is expected to fail.
