# F271: low bandwidth at every replica cost an honest holder a fee

**Found by** reading the code during the fix of [F38](F38-slow-leader-link.md).

**Symptom.** On real processes, every public link dropped to 20 kB/s. A slow upload paid 100, and a slow download 71.

**Cause.** Polls pass, and only the holder transfers much, so the leader received what a staller with a throttled link would send.

**Fix.** While the holder is overdue or lacks the head, the leader downloads and uploads a sample through its peers' public URLs, up to eight times per slack.
If every peer that answers is too slow, that is a network fault. The limit is about a third of the rate at which `max_upload_bytes` fit the slack, with an allowance for latency.
Only replicas take part, and the probe has its own quotas, so a holder cannot claim this alone.

| Slowed for 40 s | Replicas | Fees | Voided turns |
|---|---|---|---|
| Uploads | 3 | None | 2 |
| Downloads | 3 | None | 5 |
| Both | 3 | None | 3 |
| Uploads | 1 | None | 2 |
| Uploads of one contributor only | 3 | 100 | 0 |

Each row is one run. The limits were chosen before them.

**Found in the fix.** An independent, model-run attempt to break it filled one follower's slots for upload probes (F451, `refused_probe_counts_as_fast`). Its quick refusal counted as a fast link,
and honest holders paid 100. A refusal now counts as no answer, and the leader's probes are exempt from those limits. `test_upload_probes_of_clients_do_not_limit_the_leaders` fails without that.

**Cost.** Three connections and up to 2 MiB for each peer and probe. If the leader's path to all its peers' public URLs is that slow for good, stalls are free.

**Impossible for a bottleneck that only clients cross,** such as the uplink of a site with all replicas. Every replica then receives the same bytes at the same times as from a holder
who throttles her link. Other contributors could testify, but they may be her accomplices. One history must be free, and the other must pay.

**Tried for that remainder.** A turn was voided if its upload had progressed within the last lease. On the real scheduler the open test passed, and a staller who declared one byte each second paid 0 instead of 100.
Other devices transfer nothing while a holder is late, so the leader has no comparison. It could ask them for probes, and let one fast device refute the excuse, as for round trips.
That was not built: released clients would not answer, and one accomplice would then excuse every stall.

**Tests.** `tests/replica/serving/test_bandwidth_probe.py`. `scheduling/test_fee_attribution.py::test_upload_that_every_replica_receives_slowly_costs_nothing` has the remaining history, and is expected to fail.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_upload_probes_of_clients_do_not_limit_the_leaders`. Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_bandwidth_probe.py`, `test_upload_that_every_replica_receives_slowly_costs_nothing`.
