# F1847, in part: an undo let a turn exceed `max_version`

**Found by** reading, and reproduced by an independent, model-run test of the core (`inverse_lets_turn_exceed_max_version`). With `max_version=3`, an inverse became version 3, and the open turn version 4.

**Cause.** Only the assignment read the limit, and it cannot foresee an inverse.

**Fix.** Under rules 5, the entry of an inverse voids the most junior turns that no longer fit. They keep their deposits and tickets. The inverse itself may exceed the limit, because a harmful turn must be removable.

**Rejected.** Refusing their submissions, which would lock their deposits until the operator acts.

**Test.** The first of `tests/ledger/test_interrupted_turns.py`.
