# F1083: slow replicas elect no leader (open)

**Found by** [fault runs](../slots-under-attack.md) on overloaded cores. Three of them had no leader for up to two minutes.

**Cause.** That of those runs is not established. The simulator of consensus shows one that would explain them. An election ends after 0.7 to 1.4 s, a reply to an earlier round does not count, and the timeout never grows.
With 800 ms for each message, five replicas, of which four had rebooted, elected nobody in 120 s. With 100 ms they did.

**Tried.** No fix. A backoff of the candidate alone would not suffice, by reading: a leader also steps down after 0.7 s without a quorum, so both timeouts must follow the measured round trip.

**Test.** `test_slow_replicas_elect_a_leader` in `tests/consensus/test_missing_leader.py`, expected to fail.
