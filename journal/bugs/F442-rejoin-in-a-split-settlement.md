# F442: a leader change during a large settlement stopped every replica for good

**Found by** an independent, model-run test of the core, with the reproduction `rejoin_after_split_settlement_stops_replicas`.

**Symptom.** Over 128 turns of a closed network fell due at once, and the leader was killed during the first entry's commit. Every replica then exited at every start.

**Cause.** One entry settles at most 128 turns. The next was a `Rejoin`, whose events are fixed, but the rules decided it like any entry, and settled the rest.
6b06b76 has the same code.

**Fix.** A stored entry with the content of a `Rejoin` and an unchanged time settles nothing. The leader's next entry does. That needs no rules version: every entry that
was valid keeps its events, and a log that already has such a `Rejoin` opens.

**Cost.** None measured. A replica of 6b06b76 still stops at such an entry.

**Test.** `tests/ledger/test_split_settlements.py`; four of five fail without the fix.
