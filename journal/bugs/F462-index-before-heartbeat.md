# F462: a restart during a turn loaded the photo index before its first heartbeat

**Found by** an independent, model-run test of the clients (promise K7).

**How it showed.** With 45,700 indexed photos, the first poll came 8 s after the restart. The lease was 3.3 s, so the turn expired for a fee.

**Cause.** With a pending turn, `contribute` skipped the check of unused examples, but not the indexing before it.

**Fix.** It skips both. The trainer loads the index on its own thread, beside the heartbeats.

**Cost.** Such a run prints no summary of the photos and the skipped paths.

**Test.** `contributor/test_shortest_turn.py::test_restart_during_a_turn_polls_before_it_indexes`.
