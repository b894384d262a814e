# F1541: on busy cores, honest members miss a derived slot of 4 s

**Partly fixed. Found by** [the timed run](../turn-rate.md). Four of 127 honest turns ended at no cost after a missed slot, and 231 of 354 uploads were wasted.

**Cause.** `init` derives the slot from a step on an idle machine. On busy cores, members submitted after 4 to 5.5 s. The next member starts after
`slot_ms`, or after half of it with one recent failure, and 15% of all turns fail on purpose. Its update and encoding then take cores from the first.

**Remedy.** Set a longer `slot_ms`. Starting early only from the third recent failure lowered [a model's](../derived-parameters.md) uploads
from 1.61 to 1.08 a version. It has not passed the deterministic simulator, and was not merged.

It also occurs [on separate machines](../rate-on-separate-machines.md), so busy cores are not the whole cause.

**Fix.** The time by which an accepted turn exceeds `slot_ms`, counted from its permission to submit, enters a budget of at most 1.5 slots. Every slot is longer by that budget.
A slot that fails pays for what it has used. So all failed slots together gain no more than accepted turns have needed, and nothing where handoffs fit the slot.

These are sums over three seeds (4100 to 4102) of 20 minutes in `tests/scheduling/relay_model.py`, with slots of 4 s. The rule was chosen on other seeds.
The idle rows have the links and times of the `headline` workload. On busy cores a gate takes 3 s, and the last step has a lognormal duration with a sigma of 0.5.

| Workload | Honest turns lost, before | After | Versions, before | After |
|---|---|---|---|---|
| Idle cores | 1 of 865 | 1 of 865 | 864 | 864 |
| Busy, median step of 1.2 s | 3 of 471 | 0 of 474 | 468 | 474 |
| Busy, 2 s: a handoff takes about one slot | 39 of 470 | **0 of 428** | 431 | 428 |
| Busy, 3.5 s | 206 of 600 | 68 of 429 | 394 | 361 |
| Idle, half are stallers | 2 of 693 | 2 of 693 | 691 | 691 |
| Idle, half submit a bad delta late | 13 of 777 | 13 of 777 | 764 | 764 |
| Idle, half are stallers, heavy-tailed links | 29 of 728 | 23 of 722 | 699 | 699 |
| Busy, 2 s, half are stallers | 62 of 483 | 43 of 453 | 421 | 410 |
| Busy, 2 s, half submit a bad delta late | 56 of 388 | 7 of 349 | 332 | 342 |

**Tried.** A first version also counted the time by which a later slot exceeded its last quarter. Stallers cause such slots, and cut the rate by 1 to 4% more on idle cores.
A slot in proportion to the median handoff was rejected by reasoning: every staller would get all of it.

**Cost.** The chain waits for slow members, by up to 8% of its rate above. A member whose turn is accepted can delay it by 3 slots instead of 1.5, once earlier ones were late. A new leader starts with an empty budget.

**Still open.** A device that is far slower than all others, and one that follows a staller, can lose their turns. Until it submits, such a device looks like a staller, so any time for it is time for them.
The same holds for a later slot, of which only a quarter may remain for an upload that was sized for more. Sizing every early result for that quarter would lower the pay of slow uplinks whenever a senior is refused.

**Tests.** `tests/scheduling/test_slot_overtime.py`. In `tests/scheduling/test_network_faults.py`, a ready member that needs two slots for its handoff loses its turn to three faster ones. That one is expected to fail.

**Considered, and not built.** One long exclusive slot after a miss would save that member, but a staller looks the same. With three of them in eight versions, by calculation, the chain would keep
a quarter of its rate instead of half. Granting it only without other recent failures would pass the test, and not help on busy cores, where many members miss their slots.

**The turn's timeout, fixed.** With turns of 20 s, the default timeout left 4 s, so a pause that the lease of 10 s allows ended the turn. It now leaves at least the lease and 1 s.
A member that never becomes ready then keeps its place for 31 s instead of 24. `operator/test_specification.py::test_turn_timeout_tolerates_a_pause_that_the_lease_tolerates` shows it.
