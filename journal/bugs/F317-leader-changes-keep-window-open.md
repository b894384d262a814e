# F317: leader changes on an idle ledger kept a window open

**Found by** an independent, model-run test of the core, with the reproduction `leader_changes_keep_window_open`.

**Symptom.** With a window of 64 s and a new leader every 7 s, the ledger counted under 0.5 s in 126 s, and the turn stayed unpaid.

**Cause.** An idle leader recorded the time after an eighth of the window, and its successor resumes from the last entry.

**Fix.** The interval is also at most an eighth of the term so far, or 1 s if that is more. So a leader change discards at most that
much. A fixed interval of a few seconds was rejected: it appends tens of thousands of entries in a window of one day, and shorter terms
would still count nothing. An entry before each handover would not cover crashes.

**Cost.** By computation, about 75 empty entries instead of 8 in the first day of a term, with a window of one day.

**Test.** `replica/test_windows.py::test_window_ends_although_each_term_is_shorter_than_an_eighth_of_it` fails without the fix.
