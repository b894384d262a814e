# F2204: one flipped bit of the header left no entry to salvage

**Found by** an independent, model-run test of the salvage.

**Symptom.** After a flipped bit in byte 20 of a single replica's `log.sqlite`, `--accept-data-loss` kept 0 of 303 entries.

**Cause.** That byte states the reserved bytes of each page and has no checksum. The scan trusted it, and misread every row with overflow pages.

**Fix.** No log reserves bytes, so the scan ignores it. The same case now keeps all 303.

**Cost.** None.

**Test.** `test_salvage_ignores_the_reserved_byte_count_of_the_header` in `tests/consensus/test_log_salvage.py`.
