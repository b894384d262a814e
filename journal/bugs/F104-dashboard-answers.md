# F104: the dashboard counted unpaid turns as paid, and kept an old search result

**Found by** an independent, model-run browser test (promise K30).

**How it showed.** 31 of 144 turns that "got paid" had earned 0. A search kept saying "No account" after the redemption.

**Cause.** The count followed the outcome `paid`, which includes a reward of 0. A search was never repeated, since it once scanned all accounts.

**Fix.** Only a positive reward counts, also in `check`. A search, which is a lookup by prefix, is refreshed like every other page.

**Cost.** One lookup a second while a search result is shown.

**Test.** `tests/dashboard/test_current_answers.py`, in Chromium.
