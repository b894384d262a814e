# F860: after a revert, a slow archive stalled the chain for longer than a dead one

**Found by** an independent, model-run attempt to break [F880](F880-lost-ancestor.md) (the reproduction `slow_archive_stalls_chain`).

**Symptom.** The archive of 128 versions answered each request after 5 s. A revert of version 300 stalled the chain for 688 s, without a warning.

**Cause.** The validator read the archived ancestors serially through the replicas. Each read succeeded, and nothing limited their sum.

**Fix.** All readers of a validator share a [time budget](../../docs/deployment.md#archive) for archived versions. The read that exhausts it is
cancelled with a warning, and its version counts as lost. In the reproduction, the chain resumed after 65 s.

**Rejected.** A fixed total timeout would drop the ancestors of a large model although its archive is healthy.

**Cost.** A slow archive weakens the tests for copies as a lost one does, until the validator restarts. An archive just within the allowance
still delays the chain by 1 s for each version. The limits grow with the model: for 800 MB of weights, they are 81 s for each version and
a budget of 108 minutes. Those figures are computed, not measured.

**Test.** `tests/validator/test_slow_archive.py`.

An independent, model-run test measured stalls of 27 s with a healthy archive, 67 s at a latency of 5 s, and 170 s at 0.9 s, which is within the allowance.

**Still open.** A developer measured 169 s again. The chain resumes by itself, with every ancestor. No fix was tried, because both candidates can weaken the tests for copies
where they are complete today. A limit on the sum of the allowances drops ancestors of a healthy archive on a loaded validator. Concurrent reads exceed the allowance
if bandwidth limits the archive. `test_reads_within_the_allowance_have_a_total_limit` is an expected failure.

Since [F1709](F1709-unread-delta-stored-as-zero.md), the audits' history retries a skipped version, so a limit on the sum would no longer weaken it for good. It was still not added:
a new validator would then pay old deltas again while it caught up with a healthy archive. The gate now reads [33 ancestors](F1600-copy-test.md) after a deep revert. The stall was not measured again.
