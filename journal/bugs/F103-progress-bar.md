# F103: the progress bar ended near 10%

**Found by** an independent, model-run browser test (promise K30).

**How it showed.** In `demo`, a turn's bar jumped from about 10% to the end.

**Cause.** Progress was the share of the most steps that a turn may have, but time ends most turns long before.

**Fix.** It is the larger of that share and the share of the time until the submission is due. A successor assumes a full interval for each
turn before it, so the bar does not move backward. The terminal's bar uses the same value.

**Cost.** None.

**Test.** `test_progress_follows_the_time_if_it_ends_the_turn` in `tests/contributor/test_core.py`. `tests/dashboard/test_progress_bar.py` reads a real contributor's bar in Chromium.

**Removed tests.** Commit 8a2cf253 ("Test the contributor under slots") removed `test_progress_follows_the_time_if_it_ends_the_turn`.
