# F354: a window runs during an outage that affects only clients (open)

**Found by** the developer who fixed [F312](bug-F312-window-during-public-outage.md). That file has the cause and the rejected fixes.

**Symptom.** If no client reaches the replicas while their own probes succeed, or never have, a window can end without a challenge.

**Test.** `replica/test_windows.py::test_window_does_not_run_during_an_outage_that_no_probe_detects`, expected to fail.
