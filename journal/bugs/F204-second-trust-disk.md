# F204: a second start with `--trust-disk` trusted a salvaged log

**Found by** an independent, model-run test of the operator's tools (the reproduction `second_trust_disk_accepts_salvaged_log`), and one of
the core (`trust_disk_accepts_salvaged_log`).

**How it showed.** The first start was refused. The second one served, without an acknowledged withdrawal.

**Cause.** Only the process that salvaged the log knew of the damage.

**Fix and cost.** Those of [F09](F09-damaged-logs-resume.md): a file records the loss until the replica has recovered.
Nothing more was needed.

**Test.** `tests/replica/test_disk_trust.py::test_salvaged_log_is_not_trusted_until_it_has_recovered`.
