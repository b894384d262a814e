# F461: a slow scan of DATA made every turn expire

**Found by** an independent, model-run test of the clients (promise T8).

**How it showed.** With 6,000 photos, 2 ms for each `lstat` and 10 s to the deadline, `check` passed, and three turns in a row expired for a fee.

**Cause.** The fix of F18 scans the data when a turn starts, and no estimate included that.

**Fix.** The practice steps time a scan, and count it twice as start-up, because a turn may first wait for the periodic scan of its call. Such a device therefore takes no turn, and `check` fails.

**Rejected.** Counting a reload too. It is needed only if a file is removed or changed in the seconds before the turn, and would exclude large collections always. Such a reload can still make a turn late.

**Cost.** One more scan in each measurement.

**Tests.** `test_startup_includes_the_scan_of_the_data` and `test_check_fails_if_the_shortest_turn_exceeds_the_deadline` in `contributor/test_shortest_turn.py`.

**Removed tests.** Commit 8a2cf253 ("Test the contributor under slots") removed `test_check_fails_if_the_shortest_turn_exceeds_the_deadline`.
