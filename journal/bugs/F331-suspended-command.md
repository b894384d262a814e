# F331: a suspended command made `contribute` lose its turn

**Found by** an independent, model-run test of the clients.

**Symptom.** `withdraw` was suspended while it held `files.lock`. The contributor in the same directory sent no heartbeat, and paid a fee.

**Cause.** Every response waited for the checkpoint's write, which takes that lock.

**Fix and cost.** Those of [F41](F41-checkpoint-fsync-blocks-heartbeats.md). Outside a call or a turn, `contribute` still waits for the lock, at no cost.

**Test.** `client/test_slow_paths.py::test_turn_continues_while_the_checkpoint_file_is_blocked`, which fails without the fix.
