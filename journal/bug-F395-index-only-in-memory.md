# F395: a contributor can forget its newest ledger index (open)

**Found by** an independent, model-run review of the promises against the fixes of [F41](bug-F41-checkpoint-fsync-blocks-heartbeats.md),
[F330](bug-F330-full-disk-locks-deposit.md) and [F331](bug-F331-suspended-command.md).

**How it shows.** During a call or a turn, `index.json` is slow, locked or on a full disk, and the process ends before a write succeeds. Its next
start has an older index, so a lagging replica can show it an older version than it had seen, if no majority confirms its first read. No run on real processes has shown this.

**Cause.** Those fixes stop waiting for the write after 0.25 s, to keep the lease.

**Tried.** Waiting for the disk while extra polls keep the lease has no such gap. It was F41's first fix, and still cost honest turns their
deadline under a held lock, and made a withdrawal impossible on a full disk. Those need one fault. This bug needs three: the disk, the
exit and a lagging replica. The fixes therefore stay.

**Left to try.** The reading commands require that confirmation. `contribute` tries it once, because a lease may be running. It could require it
unless it has an open turn.

**Test.** `tests/client/test_slow_paths.py::test_index_of_a_turn_on_a_full_disk_survives_a_restart`, an expected failure.
