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

**Still open.** While the archive supplies nothing, a validator with an empty disk cannot know those deltas, and can pay somebody who saved one. Waiting would let an outage
of the archive stop the chain ([F1779](F1779-outage-of-the-archive-stalls-audits.md)). Only sketches that validators share would avoid both.

**Test.** `tests/validator/test_delta_recorder.py`. `test_unread_delta_is_not_paid_again_during_an_outage` is an expected failure.
