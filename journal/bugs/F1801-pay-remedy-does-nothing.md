# F1801: pay stayed suspended after the advised rotation

**Found by** three independent, model-run tests: of turns, of verdicts and pay, and of administration.

**Symptom.** After a rotation to the advised 39,936 or 147,456 examples, 0 of 12 turns were paid. The advice to "add" examples was refused, because a rotation needs new ones.

**Cause.** A gradient read at most `max(4096, 16 * version)` examples, and a long turn's own gradient a quarter of a turn. The audit reported the first count even if it had used the second.

**Fix.** `validator/sample_size.py` derives a minimum from the ledger: what the outlook requires, or what the last four audits used. The second keeps the sample large once the outlook has ended,
also on a new validator. A turn's own gradient grows too, unless a smaller one is conclusive ([F1962](F1962-larger-sample-scores-honest-turns-0.md)). An audit reports the count that it used, and the finding says to replace the dataset.
If the dataset already has more examples, pay resumes without the operator.

After the rotation, 11 of 12 turns on `synthetic-images` were paid. [F1962](F1962-larger-sample-scores-honest-turns-0.md) has a later, worse run. Reading every rotated dataset in full was rejected: a rotation after a leak would then multiply the cost for nothing.

**Cost.** A gradient on 262,144 examples of that tiny model took 22 s, in each audit, because its turns are long enough for their own. A shared one serves proportionally more versions, up to half of the chain,
so its anchor is older. The sample shrinks again by a rotation. Only turns of rules 5 keep it large, because earlier audits overstated their counts. Offline chains do not grow their sample.

**Not changed.** The small dataset of `mlp` still ends pay at about version 160, until the operator rotates it.

**Test.** `tests/validator/test_sample_size.py`.
