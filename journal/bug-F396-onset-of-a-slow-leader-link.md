# F396: the start of a slow leader link can cost a holder a fee (open)

**Found by** `promise_check run-server-faults`, in 1 of 626 turns. The previous run had passed.

**How it showed.** The leader's public link dropped to 20 kB/s for all clients together. Two seconds later, a turn became the holder with a slack of 4 s. After another 2.2 s it had not
rebased on its parent, so it withdrew for lack of time, and paid 53. No other turn of that fault paid.

**Cause.** Not established, because that run does not record the contributors' requests, and its machine was shared. By reading, the fixes of
[F37](bug-F37-slow-follower-link.md) and [F38](bug-F38-slow-leader-link.md) leave a replica only when one request takes over 0.5 s. A poll, the version's record and its segment are sequential,
so shorter delays add up, and polls stay with the leader.

**Left to try.** Repeat the search for the nearest replica when a called device's read is much slower than that replica's lowest latency. No fix has been attempted.

**Test.** `tests/client/test_slow_paths.py::test_reads_of_a_called_device_leave_a_congested_replica`, an expected failure, shows that mechanism, but not the fee.
