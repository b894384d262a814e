# F906: a replica's failure voids an honest turn (open)

**Found by** a model-run review of the manual, as [contradiction D5](../suspected-bugs.md).

**How it showed.** The manual said that the turn continues. With overlapping faults, 33 of 59 turns did.

**Cause.** A new leader grants one lease, and voids the turn if its holder has not reconnected by then. The test shows this cause only.

**Fix.** None was attempted. The leader cannot distinguish that holder from one that has left. The void costs no fee, but the training is lost.

**Test.** `tests/scheduling/test_leases.py::test_honest_turn_survives_a_slow_reconnection_after_a_leader_failure`, an expected failure.
