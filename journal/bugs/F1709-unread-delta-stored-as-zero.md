# F1709: a version that could not be read was stored as a delta of zeros

**Found by** an independent, model-run test of suspected losses, on real processes.

**Symptom.** A validator started with an empty disk during an outage of the archive. After the stores had returned and the operator had reverted into the archive,
8 of 8 exact copies of paid deltas were paid again.

**Cause.** The history stored a sketch of zeros, with the true hash, if either version's weights were missing. Nothing could tell that row from a complete one.

**Fix.** `validator/delta_recorder.py` first indexes the ledger's versions, and a row has no signature until its delta has been read. An unread row is tried again at each
start, after each revert, and in the background with a delay of 2 to 300 s. The background pass has its own reader and no lock, so no job waits for a lost file.

The first start imports the longer of the two files of 0.4.0 into `sketches.sqlite`, with its seed. A row of zeros becomes unread. The others are usable at once, also without
the archive, and the background pass adds their other [powers](F1710-product-with-the-metric.md). Deleting the old files was rejected: with a lost archive, they are the only record.

The original reproduction no longer reaches an audit, because the gate [refuses](F1711-undone-delta-returns.md) its copies. With the original authors as the copiers,
0.4.0 paid 7 of 8 copies (198 credits, against 194 for the originals), and the fix paid 0 of 8.

**During an outage.** A validator with an empty disk cannot read those deltas, and paid somebody who had saved one. Waiting would let an outage of the archive stop the chain ([F1779](F1779-outage-of-the-archive-stalls-audits.md)).
So under rules 5, an audit reports `delta_signature`: the signatures of the delta's four powers, under a seed that validators derive from the secret dataset. It is encrypted, because signatures of public deltas
would reveal the projections. An audit reads the signatures of its unread versions from the ledger, and a near copy scores 0.

**Cost.** 348 characters in each audit's request and event. An audit takes three more products with the metric, and the first one of an outage takes two requests for each unread version.

**Another validator usually has the deltas.** One that lacks any declines each audit once. The leader prefers validators that have not had a job, so the audit reaches a complete one if that is online and free within half of `gate_timeout_ms`.
Otherwise it returns, and the chain continues. That needs no new field or threshold. It costs one poll for each audit and incomplete validator, and during an outage the complete validators share all audits.

**Still open.** An unread delta without a signature is indistinguishable from a new one, so a validator can only pay it, pay nobody, or wait. The last two would let a lost archive stop pay for ever.
So if no online validator has read them, an audit does not recognize a delta that was audited under rules 4 or before the last `rotate-secret`, nor a sum or a padded copy of unread deltas.
Their directions would take 131 kB for each version.

**Test.** `tests/validator/test_declined_audits.py` and `test_delta_recorder.py`. `test_unread_delta_without_a_signature_is_not_paid_again_during_an_outage` is an expected failure.
