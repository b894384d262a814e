# F41: the checkpoint's fsync blocked the heartbeats

**Found by** a suspicion in the journal, confirmed by an independent, model-run test of the record of clients' requests.

**Symptom.** One fsync of `index.json` that took 5 s cost the lease and a fee.

**Cause.** The event loop wrote the file.

**Fix.** A thread writes it. That alone is not enough, because the next poll waits for the reply, and the reply for the disk. So a called or assigned device waits only
until a write is 0.25 s old, and then keeps the checkpoint in memory until the thread catches up. Every other client still waits for the disk. After the wait, a response is
compared with the client's index again, since a newer one may have passed it.

`device.json` had the same defect, at every 4,096th poll. A process now reserves 2^30 sequence numbers at its first poll. The files of replaced replicas are
still written by the event loop, once for each replacement.

**Tried first.** Every reply waited for the disk, while extra polls kept the lease. That passed the reproduction, but a [lock that is never released](F331-suspended-command.md)
still cost the deadline.

**Cost.** A contributor that crashes during such a slow write restarts from the last stored checkpoint, and could then read an older version than it had seen.

**Test.** `client/test_slow_paths.py::test_turn_continues_while_the_checkpoint_file_is_blocked`, which fails without the fix.
