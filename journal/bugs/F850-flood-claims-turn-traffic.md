# F850: a flood that claims to be turn traffic ends honest turns (open)

**Found by** reasoning in the journal, and reproduced by a model-run audit of the suspected bugs.

**Symptom.** Three replicas, a validator and two stock contributors ran with turns of 4 s. For 40 s, 3,000 sockets kept sending a ClientHello and closing.
All shared seven cores with other tests, so the counts of versions include a lack of CPU time.

| The flood's address | Its class | Versions in each run | Honest fees |
|---|---|---|---|
| No flood | | 47 | None |
| The contributors' | Turn | 31, 11, 3 and 32 | **60** in the first run, for a lost lease |
| The contributors' | Default | 33 | None |
| One other | Turn | 28 | None |
| 64 others | Turn | 6 and 14 | None |
| 64 others | Default | 29 | None |

A flood of reads with that claim, from the contributors' address, left 25 versions and cost no fee. Five of these eleven runs had an election, one of them with the default class.

**Cause.** Sockets are shed before TLS, when a replica knows only their address and their claim. A holder needs a new connection whenever all of hers are busy or were discarded.
Other devices keep their round trips, so the leader sees no outage. Sockets with that claim also stay in the process that runs consensus.

**No fix was built.** Counting shed sockets as a network fault would let any staller waive its own fee. The remaining fix is a proof of the turn in the ClientHello,
which changes the protocol and every client's pool of connections. That was too large a change for the time that was left.

**Test.** `tests/replica/serving/test_connections.py::test_holder_connects_beside_a_flood_that_claims_turn_traffic` is expected to fail. It shows the shedding, and not the fee.

**Under rules 4** a lost lease returns the whole deposit, and that test was deleted with the fees. It is restored, and still fails, because the shedding is unchanged: such a flood can end the turn, and repeated ones defer the account. No fix was tried.
