# F1975: upgraded contributors of a network with short turns wait for the operator (open)

**Found by** the model-run fix of [F1741](F1741-turn-below-minimum.md), which causes it.

**How it shows.** If 0.4.0 calibrated a turn of far fewer than 100 examples, their steps exceed `turn_timeout_ms`. An upgraded contributor then keeps its ticket
and takes no turn, until the operator raises the timeout or runs `network activate-rules`. Contributors of 0.4.0 continue.

**Why it is open.** The timeout is in the ledger, and only the operator can change it. The 100 examples take longer than it allows, so no client can meet both promises. These options were argued, and none was built:

| Option | Fault |
|---|---|
| Submit fewer examples until the activation | It restores the leak of F1741. |
| Train before the assignment | A rebase keeps only 0.7 of a delta for each version, so the early examples vanish from it. |
| Let the replicas extend the timeout | It changes the rules of version 4, which replicas of 0.4.0 replay. |

**What changed.** The contributor's warning and `check` name `activate-rules`. `network status` already did once all replicas are upgraded, and now says that contributors can be waiting for it.

**Test.** The xfail `test_contributor_of_a_short_turn_fits_before_the_activation` in `tests/contributor/test_shortest_turn.py`.
