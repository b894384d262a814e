# F396: the start of a slow leader link cost a holder a fee

**Found by** `promise_check run-server-faults`, in 1 of 626 turns.

**How it showed.** The leader's public link dropped to 20 kB/s for all clients together. A turn became the holder with a slack of 4 s, withdrew for lack of time, and paid 53.

**Reproduction.** The network of that check, with two validators, limited the leader's link for 9 s again and again, and every contributor recorded its requests. With the default lease of 3 s,
16 onsets cost no fee, but voided turns. With the lease of 8 s that the failed phase has, 6 of 8 onsets at 10 kB/s cost 92 to 100, and none of 16 at 20 or 30 kB/s.

**Cause.** Not the suspected reads: in the three records that were read, all downloads came from followers within 50 ms. The polls and the submission stayed on the leader.

- A poll took 1.5 to 3 s. The leader may hold it for 2 s, so it hardly counted as late, and a holder learned of its promotion with as little as 165 ms left.
- A late poll was repeated on the same slow link, with a handshake.
- Forwarding began after five probes of one request, and each request ended or was restarted before that.

**Fix.**

- `PollRouter` repeats a late poll on every route, in a form that the leader answers at once. Later writes take the route that wins. A device that can get a turn, or has one, does so after
  a quarter of the slack, or 1 s, if the leader may hold a poll for longer.
- A called device forwards a late request after one probe, and a chunk in flight is copied as soon as forwarding starts.
- A successful read from the leader no longer ends the forwarding, and reads avoid that replica meanwhile.
- After a read of over 0.3 s, a called device searches the nearest replica again. That was the suspected mechanism.

**After the fix,** with the lease of 8 s, no turn paid or was voided in 12 recorded onsets (8 at 10 kB/s, 4 at 20), or in 8 more at 10 kB/s with unmodified programs and pauses
that outlast the forwarding. The chain made 10 to 20 versions during each 9 s, instead of 1 to 5. All 13 processes shared four cores of a busy machine.
`run-server-faults` then passed at its first run, on the same four cores, with 309 turns.

**Rejected.** An excuse for slow polls, which a staller can imitate. A shorter hold at the leader would not move any traffic.

**Cost.** A late poll costs a request and a handshake at each replica. If `lease_ms` exceeds both the slack and 4 s, unlike the defaults, a ready device replaces a held poll, and its connection,
every quarter of the slack. A submission whose commit takes over 0.5 s is sent twice. A called device over 0.3 s from every replica sends every second read to all of them.

**Tests.** In `tests/client/test_slow_paths.py`: `test_late_poll_moves_later_writes_to_a_follower`, `test_poll_that_its_copy_overtook_is_no_error`,
`test_late_submission_is_forwarded_after_one_probe` and `test_reads_of_a_called_device_leave_a_congested_replica`. All fail without the fix.
