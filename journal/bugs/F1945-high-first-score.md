# F1945: a high first score leaves honest turns unpaid (open)

**Found by** an independent, model-run test of pay, at 3ae508e2. Release 0.4.0 has it too.

**Symptom.** After a first level of 40, turns of level 11 earned nothing, although the median was 14.

**Cause.** A history of fewer than 8 levels is padded with its maximum, so that noise earns little before the scale is known. The threshold comes from
the padded median. It can affect the first four turns.

**Why it is open.** Nothing was tried. The threshold exists because deltas that are derived from the first versions reach a share of their high
scores, so a change needs a run of those attacks. The manual now names the padding.

**Test.** `ledger/test_pay_scale.py::test_high_first_score_leaves_no_typical_turn_unpaid`, expected to fail.
