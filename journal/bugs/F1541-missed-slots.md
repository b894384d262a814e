# F1541: on busy cores, honest members miss a derived slot of 4 s

**Open. Found by** [the timed run](../turn-rate.md). Four of 127 honest turns ended at no cost after a missed slot, and 231 of 354 uploads were wasted.

**Cause.** `init` derives the slot from a step on an idle machine. On busy cores, members submitted after 4 to 5.5 s. The next member starts after
`slot_ms`, or after half of it with one recent failure, and 15% of all turns fail on purpose. Its update and encoding then take cores from the first.

**Remedy.** Set a longer `slot_ms`. Starting early only from the third recent failure lowered [a model's](../derived-parameters.md) uploads
from 1.61 to 1.08 a version. It has not passed the deterministic simulator, and was not merged. A slot that follows the measured handoffs was not tried.

It also occurs [on separate machines](../rate-on-separate-machines.md), so busy cores are not the whole cause.

**Test.** In `tests/scheduling/test_network_faults.py`, a ready member that needs two slots for its handoff loses its turn to three faster ones. It is expected to fail.

**Considered, and not built.** One long exclusive slot after a miss would save that member, but a staller looks the same. With three of them in eight versions, by calculation, the chain would keep
a quarter of its rate instead of half. Granting it only without other recent failures would pass the test, and not help on busy cores, where many members miss their slots.

**The turn's timeout, fixed.** With turns of 20 s, the default timeout left 4 s, so a pause that the lease of 10 s allows ended the turn. It now leaves at least the lease and 1 s.
A member that never becomes ready then keeps its place for 31 s instead of 24. `operator/test_specification.py::test_turn_timeout_tolerates_a_pause_that_the_lease_tolerates` shows it.
