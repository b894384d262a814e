# F1707: one flipped bit in a metric file forfeited deposits

**Found by** two independent, model-run tests, of the contributor and of a turn's life.

**How it showed.** A bit flipped in `metrics/HASH` of a running contributor, and up to three turns were rejected with `norm_too_large`.

**Cause.** The file was verified once for each process, but read again for each turn. A validator did the same after an eviction.

**Fix.** Each fetch hashes the file, and downloads it again if it is damaged. Contributor and validator hash the very bytes that they decode. A validator decodes the metric again before any forfeit.
The client's parent had the same weakness, because it can lie in a spill file. The self-check now hashes it after encoding, and withdraws for free on a mismatch.

**Cost.** Two hashes of the metric for each turn, and one of the weights within the slot. The time was not measured.

**Tests.** `tests/contributor/test_damaged_inputs.py` and `tests/validator/test_unverified_forfeits.py`.
