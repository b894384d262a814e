# F467: a turn without a verdict could lose its photos' signatures

**Found by** an independent, model-run test of the clients, as a lead.

**How it showed.** In the test only: after `check` on another directory, a resized copy of a trained photo counted as new.

**Cause.** A submission counts as unused until it is in the lineage, and only used examples kept their signatures outside the dataset.

**Fix.** The newest submission always keeps them.

**Cost.** The thumbnails of one refused or undone turn stay until the next submission.

**Test.** `contributor/test_copies.py::test_signatures_of_a_turn_without_a_verdict_are_kept`.
