# F1786, steering: invalid limits or an oversized metric ended every validator

**Found by** a model-run review of the design.

**Symptom.** None in a real run. A reference delta that the codec rounds to 0 gives limits that encode, but do not decode. Every process then failed on the record, and so did the `set-recipe` that could have replaced it.
A metric above the upload limit ended the validator at each start.

**Cause.** The ledger accepts any `limits_json`, and nothing checked either result before it was sent.

**Fix.** `measure_limits` decodes its result, and a report omits a metric that is too large. `init` and `set-recipe` refuse such a `metric.rank`.
For a record that is already committed, all processes use the recipe's calibration until the next report.

**Cost.** That calibration may belong to an earlier metric, so turns can be refused until then. Three refusals make a report due ([F1761](F1761-steered-rate-stops-chain.md)).

**Tests.** The last three of `validation/test_rate_stability.py`.

## An audit that always raised had no exit

**Found by** the same review.

**Cause.** Only a report or `close` ended an accepted turn, so its deposit stayed locked, and it counted toward `max_audit_backlog`.

**Fix.** Under rules 5, the leader voids a turn that a restore has removed from the lineage, once every online validator has taken its audit more than three times, and the job and the window's end are both an hour old.
The deposit and any bonds return. An automatic score of 0 was rejected: with F1762 it would have paid nothing for turns that a corrected release pays in full. So the operator decides, with `network revert`.

**Cost.** The revert also discards the later versions. A new leader starts the hour again. A turn that was reverted for another reason loses its pay if its audit fails for that long. Not run on real processes.

The tests' oracle and the history checker reported this void as a violation. They now admit it for a reverted turn without an audit, an hour after its window, and for no other.

**Test.** `ledger/test_failing_audit.py`.

## `set-recipe` to or from Muon stopped all audits

**Found by** a model-run reading of the design.

**Cause.** Filtered and plain scores each had a history, so every validator replayed the whole chain at the same time.

**Fix.** One history stores [both powers of the metric](F1710-product-with-the-metric.md), and nothing is replayed.

**Test.** `test_change_to_a_filtered_score_needs_no_replay` in `tests/validator/test_audits.py`.
