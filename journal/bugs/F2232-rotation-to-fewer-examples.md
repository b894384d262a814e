# F2232: after a rotation to fewer secret examples, a challenge forfeited an honest deposit

**Found by** an independent, model-run test of the fix of [F2176](F2176-encoded-reference-lifts-bound.md), which caused it. No release had it.

**Symptom.** With one bit a parameter, a stock turn was accepted on an unusually good parent. The operator rotated from 65,536 to 1,024 examples, and a challenge without evidence took the deposit.

**Cause.** A reference turn is encoded only within its first epoch. The gate's had 1,000 steps and a harm of 0.0086, and the challenge's 24 steps and 0.0006.

**Fix.** A challenge's reference turn is encoded at every length, also beyond one epoch. That overstates honest harm, which is wrong for a gate, but safe for a forfeit.
Making every challenge after a rotation inconclusive would have protected the turns that a rotation is meant to expose, and the state does not record when it happened.

**Cost.** A challenge that finds harm trains `max_step_count` steps. On the photo preset `micro`, with one thread, each of its tests took about 70 s.
With few bits and few secret examples, its limit may be as high as in F2176. Two attempts did not show that: at 0.6 bits and 1,100 examples, a turn that multiplied the loss by 2.9 still forfeited.

**Test.** `validation/test_reference_turns.py::test_upper_bound_covers_the_gate_of_a_larger_dataset`
