# F460: a stopped text turn published a delta of too few sequences

**Found by** an independent, model-run test of the clients (promise K24).

**How it showed.** After one Ctrl-C, a holder submitted versions that were trained on 288 and 320 sequences. The task's minimum for privacy is 1,024.

**Cause.** The minimum applied to the available examples only. A stop needed 8 steps, and a late holder one.

**Fix.** A task's `min_example_count` gives each turn a number of required steps. A late holder keeps training until it has them, and a stop or the deadline before that withdraws the turn.
So that a slow machine does not pay for that, 1.5 times those steps count as start-up: in the reported latency, in `check`, and in the test that keeps a slow device from locking a deposit.

**Cost.** Ctrl-C costs the fee of a withdrawal for longer: 32 steps instead of 8 with the defaults of `next-byte`. A machine that cannot run them in an interval plus the slack gets no turn.

**An independent, model-run attempt to break the fix** used a batch size of 2 and turns of 2 s, so that the calibration's `max_step_count` capped the required steps. They now outrank it, and the
self-check guards the calibrated limits. On a network whose turns are too short for the minimum, contributors therefore take no turn, and say why. `network init` [refuses such a network](F473-unreachable-minimum-turn.md).

**Tests.** The first four of `contributor/test_shortest_turn.py`.
