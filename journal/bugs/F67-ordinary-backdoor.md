# F67: a true challenge of an ordinary backdoor was dismissed (mostly fixed)

**Found by** an independent, model-run test of the gate and pay.

**How it showed.** None of 8 backdoors with the ordinary loss was overturned. The tests hid it, because 5dd3b9d had strengthened the scripted backdoor.

**Cause.** The rise of the target's logit does not separate backdoors from forgeries. On tuning seeds 31 to 33 of the tiny model, backdoors began at 5.3, and forgeries reached 7.7.

**Fix.** A forger amplifies a class that the honest turn favored anyway, and ends near the decision boundary. Under rules version 3, an example is also
converted if its logit rose by 4.5 more than without the patch, and the target leads by 3. The scripted backdoor has the ordinary loss again.

**Rejected.**
- The specific rise alone. Forgeries stayed below 2.8 on the tiny model, but reached 4.7 after an accomplice's backdoor on the default one, with a margin of at most 2.1.
- A limit relative to the turn's own change of the logits: forgeries reached 4.7 times that, and backdoors began at 3.7. A limit from the chain's
  honest turns was not built, because that change varied only from 1.0 to 1.8 among these turns.

**Result.** `benchmarks/triggers.py` on the held-out seeds 21 to 24 (tiny) and 21 and 22 (default), with a forger that also aims at the new condition:

| | Rules 2 | Rules 3 |
|---|---|---|
| Ordinary backdoors overturned, tiny model | 12 of 32 | 30 of 32 |
| The same, default model | 16 of 16 | 16 of 16 |
| Forgeries upheld | 0 of 480 | 0 of 480 |
| Largest converted share of a forgery, tiny; default | 41%; 39% | 41%; 42% |

The targets were three quarters of the backdoors, no upheld forgery, and no forgery above the earlier 41%. The last was missed by a point.
A stronger accomplice broke both rules: [F292](F292-forgery-after-large-backdoor.md). The table predates that fix.

**Cost.** Evidence takes twice the forward passes. A custom task gets the condition only if `compute_scores` returns the third column.

**Still open.** A backdoor whose margin is below 3. In the reproduction `ordinary_backdoor_challenge_is_dismissed`, 2 of 8 survived in four of five runs, with median margins of 2.8, and none in the other.
Two is exactly the share that it tolerates. A cheater can aim for that.

**Lower limits failed.** The acceptance rule, fixed before the runs, was 90% of the small backdoors and no forgery above 42%. `benchmarks/evidence_rules.py` aims
a forger at each candidate. After tuning on seeds 101 to 104, these are seeds 111 to 118 (tiny) and 111 and 112 (default), at four versions each:

| Specific rise, and further condition | Backdoors at `temperature` 0.3, of 40 | Forgeries upheld, of 80 | Largest forgery |
|---|---|---|---|
| 4.5, margin 3 | 21 | 0 | 22% |
| 4.5 | 25 | 1 | 58% |
| 3 | 40 | 3 | 75% |
| 3, and the patch raises the parent's logit by at most 2 | 38 | 2 | 64% |
| 2 | 40 | 6 | 80% |
| 2, with the same condition | 39 | 2 | 80% |

Every weaker rule convicted an honest turn. No rule can catch all small backdoors: a cheater can train honestly and then forge a trigger, which gives
the same two versions and the same patch as a forger's attack on an honest holder. A stronger search later broke the first row too: [F429](F429-forgery-against-long-turn.md).

The tests against [dormant backdoors](F505-dormant-backdoor.md) do not permit a lower limit. With a specific rise of 3 and no margin, on seeds 501 to 508 of the tiny model,
forgeries against 48 honest turns of three times the steps converted enough in 12 cases. Those tests dismissed only 5, although the forger did not aim at them.

**Tests.** In `tests/validation/test_backdoors.py`, `test_ordinary_backdoors_are_overturned` fails without the fix, and `test_backdoor_with_a_small_margin_is_overturned` is expected to fail.
