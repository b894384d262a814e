# F666: one file that kept changing made every turn expire (partly fixed)

**Found by** an independent, model-run test of the clients (promises T8 and K2).

**How it showed.** `DATA` had 200 MB of text, and a log that the task skips, with one new line a second. `check` passed, and three turns in a row expired at step 0 for a fee.

**Cause.** A turn loads the data again if any scanned file has changed, which took 10 s. [F461](F461-slow-scan-of-data.md) left that out of the estimates as a rare event.

**Fix.** For text, only files with a text suffix count. For every task, the client scans again after a reload. After two changes or removals within 10 minutes, it adds the duration of the reload
to its latency and to the test of the deadline. If that does not fit, it announces no weights, and says why. `check` counts the same.

**Result.** The case paid no fee in three turns. With the log renamed to `.txt`, the client waited without a turn.

**Cost.** One more scan after each reload. A collection whose reload exceeds the deadline takes no turn for up to 10 minutes after two edits.

**Tests.** `tests/contributor/test_recurring_changes.py`.

**An independent, model-run attempt to break the fix** used a reload of 6.5 s and a deadline of 10 s. The periodic check reloaded as the turn was assigned, the turn reloaded again, and six of six expired.
The periodic check now starts no reload once a turn exists. An assignment can still be in flight, so the estimates count two reloads, which otherwise are a margin.
In that case the client now waits without a turn. With a reload of 4 s, three turns paid no fee.

**A single change** in the seconds before a turn still made it expire. With 240 MB of text and turns of 4 s, removing one of 1,000 files just after the resumption of a paused network cost 10.
Photo and text directories now record each example's file. The turn omits the examples of changed and removed files, and the reload follows after it. The same case was accepted.
That costs 8 bytes for each example. `tests/contributor/test_changes_during_loading.py` has the test.

**Still open.** The examples of a custom task or a pack name no file, so such a turn still reloads. So does one with too few other examples, as with a single large text file.
Training on the old content instead would include what the user has just removed.

**Tried for that remainder.** The test of the deadline always counted one load. The open test passed, but only because the device took no turn. With the collection above and no change at all,
it got no turn in 60 s, and never would. That trades a rare fee for the exclusion of every large collection, so it was not kept. `test_single_change_before_a_turn_costs_no_fee` is expected to fail.

**Superseded.** Without fees, this code and its tests were [deleted](../contributor-under-slots.md).

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed `test_recurring_changes.py`,
`test_single_change_before_a_turn_costs_no_fee`.
