# F1741: a slow machine published a turn of 8 examples

**Found by** two independent, model-run tests, of the contributor and of `chat`.

**Symptom.** Versions with 8, 20 and 90 examples were accepted, although the manual requires 100.

**Cause.** [F460](F460-text-turn-below-minimum.md) had required steps only for a task's own `min_example_count`. For the others, the minimum applied only to the collection.
The allowance of one step for equal batches was also wrong: 130 examples in batches of 128 give a first batch of 65.

**Fix.** Every turn requires the steps that read 100 examples, counted from its real batches. `check`, the test before a deposit and `network init` already use that count.

Existing networks can have shorter turns. A contributor no longer refuses a minimum of over three times the calibrated steps, because the self-check scales any delta to the limit.
`network activate-rules` extends `turn_timeout_ms` as `init` would, if a machine of half the operator's speed could not reach the minimum.

**Rejected, without a trial.** Training before the assignment needs no longer timeout. But a rebase keeps only 0.7 of a delta for each version, so the early examples would vanish from it.

**Cost.** A machine that needs more than two thirds of the timeout for 100 examples takes no turn. On a network of short turns, that holds for every upgraded contributor until the rules are activated.

**Tests.** The three tests of `contributor/test_shortest_turn.py` that name this id.
