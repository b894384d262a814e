# F1541: on busy cores, honest members miss a derived slot of 4 s

**Open. Found by** [the timed run](../turn-rate.md). Four of 127 honest turns ended at no cost after a missed slot, and 231 of 354 uploads were wasted.

**Cause.** `init` derives the slot from a step on an idle machine. On busy cores, members submitted after 4 to 5.5 s. The next member starts after
`slot_ms`, or after half of it with one recent failure, and 15% of all turns fail on purpose. Its update and encoding then take cores from the first.

**Remedy.** Set a longer `slot_ms`. Starting early only from the third recent failure lowered [a model's](../derived-parameters.md) uploads
from 1.61 to 1.08 a version. It has not passed the deterministic simulator, and was not merged. A slot that follows the measured handoffs was not tried.

It also occurs [on separate machines](../rate-on-separate-machines.md), so busy cores are not the whole cause.

**Test.** In `tests/scheduling/test_network_faults.py`, a ready member that needs two slots for its handoff loses its turn to three faster ones. It is expected to fail. Nothing further was tried.
