# F37: one follower with a slow public link made honest holders pay

**Found by** an independent, model-run test of the record of clients' requests.

**Symptom.** With one follower at 40 kB/s, holders withdrew for lack of time and paid 61 to 68 credits.

**Cause.** Any received byte postponed hedging, and the next download preferred the same replica.

**Fix.** `DownloadRates` keeps one rate for each replica. A called device ends a range after 0.5 s if another replica is unmeasured or
twice as fast, keeps the bytes, and continues there. When a replica's rate halves, all other samples are discarded. Otherwise replicas
that were slow one after the other would all keep their low samples. Other reads of a called device are hedged once, even while bytes arrive.

A related site: a replica that had lost a segment refused the download, and nothing recorded that. The leader now counts it as a network
fault for the turns that had to download it. No contributor can cause that loss. `rate_limited` stays no excuse, since a member can cause it.

**Rejected.**

- Comparing with the measured downlink. The slow replica lowers that measurement.
- An excuse for slow downloads. A staller can read slowly.
- Switching without a priority token. Replicas pace those downloads on purpose.
- Switching after a hash mismatch. A fast replica with wrong bytes would attract every retry.

**Cost.** The first long download, and each halving of the device's own downlink, tries every replica for 0.5 s, with a handshake each.
This was not measured on a home link.

**Tests.** `client/test_slow_paths.py::test_download_leaves_each_replica_that_becomes_slow` and
`test_read_of_a_called_device_leaves_a_slow_replica` fail without the fix. `client/test_download_rates.py` bounds the switches, and
`scheduling/test_outages.py::test_lost_segment_excuses_only_the_turns_that_must_download_it` covers the related site.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_lost_segment_excuses_only_the_turns_that_must_download_it`.
