# F406: free refusals start the waiver of fees (open)

**Found by** an independent, model-run attempt to break the fix of [F71](bug-F71-honest-refusals.md).

**How it shows.** A cheater aims at a finding near its limit, which is free. With 32 such refusals in 128 verdicts, the network reports `gate_refusals`, and replays and noise pay no fee either. They are still refused, and earn nothing.

**Cause.** Those refusals count toward the waiver, as they did while they cost a fee.

**Tried.** They no longer count toward the waiver after 12 consecutive refusals ([F452](bug-F281-gate-charges-honest-turns.md)). Removing them from this count too was rejected by reasoning: a network that refuses a third of its honest turns, half of
them near a limit, would then charge the other half for ever. That trades a cheater's fee for honest ones.

**Test.** `tests/validator/test_following.py::test_free_refusals_do_not_waive_the_fee_of_a_replay` is expected to fail.
