# F881: a long challenge occupied every validator (partly fixed)

**Found by** an independent, model-run test of the gate's fixes.

**How it showed.** A challenge with evidence that ran longer than `gate_timeout_ms` went to each further validator, until audits stopped.

**Cause.** Every job had the timeout of a gate, but this one trains reference turns.

**Fix.** Its timeout is 32 turn durations longer.
It still moves if its validator is offline or reports no progress.

**Result.** With 6% of a core for each of three validators, all three ran the challenge before the fix, and one after it.

**Undone.** A new leader also waited 4 s for the validator that ran the challenge. In CI, later audits then preceded a challenge.

**Cost.** A slow validator keeps a challenge for longer. One that outlasts the longer timeout, or a leader, still goes to a second validator.

**Test.** `tests/scheduling/test_long_challenges.py` fails without the fix.

**Remaining case.** With 2% of a core for each validator, a challenge took 72 s, over its timeout of 69 s, and two of three validators ran it.
One of them also reported no progress for 15 s. A challenge now goes to no third validator while two still renew it, which `test_very_long_challenge_leaves_one_validator_for_audits` shows.
With only two validators both can run it, because a slow one must be replaceable. The test of a new leader is still expected to fail.

**Without evidence.** Such a challenge trains too, since it needs a [reference turn](F2232-rotation-to-fewer-examples.md). An independent, model-run test saw all three validators run its confirmation.
Every challenge and confirmation now has the longer timeout and the limit of two validators. The test that expected the short timeout without evidence expects the long one, to the millisecond as before.
