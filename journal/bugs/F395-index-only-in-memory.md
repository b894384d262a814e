# F395: a contributor could forget its newest ledger index

**Found by** an independent, model-run review of the promises against the fixes of [F41](F41-checkpoint-fsync-blocks-heartbeats.md),
[F330](F330-full-disk-locks-deposit.md) and [F331](F331-suspended-command.md).

**How it showed.** On real processes, `files.lock` was held during a turn, and `contribute` was killed as the holder on version 6. `status` in that directory
then reached only a lagging replica, and printed version 4. After the fix, the same script gets an error and no version.

**Cause.** Those fixes stop waiting for the write of `index.json` after 0.25 s, to keep the lease.

**Fix.** A disk that fails later cannot record that, so the process creates `index.marker` at its first call, before any deposit. It holds a lock on `index.lock` while
`index.json` is complete, and releases it before it uses a response that is not stored. That needs no disk, and a crash or a power loss releases it too.
A client that finds the marker without the lock first gets a majority's confirmation, which covers every entry that anybody saw. This includes commands beside a running `contribute`.
An orderly exit with a complete file removes the marker, and so does the next confirmed start of `contribute`.

`contribute` resumes a pending turn without the confirmation, since waiting could cost a fee. It then keeps the marker. It prints no head version: its verbose log now names the weights' hash instead.

**Rejected.**

- Waiting for the disk while extra polls keep the lease. It was F41's first fix, cost honest turns their deadline under a held lock, and made a withdrawal impossible on a full disk.
- A marker without the lock. `status` would show nothing during an outage while `contribute` runs.
- Overwriting a preallocated file. A frozen file system blocks that too, and a power loss forgets it.

**Cost.** One more durable write in each run of `contribute`. After a killed run, every command in that directory needs a majority until `contribute` has started again.

**Tests.** `client/test_slow_paths.py::test_index_of_a_turn_on_a_full_disk_survives_a_restart` was the expected failure. `client/test_checkpoint_marker.py` and
`contributor/test_unstored_index.py` cover the lock and the start of `contribute`.
