# F1500: a simulated account without a trainer polled 1,000 times a second, and the replicas lost their leader

**Found by** a rehearsal of `scenarios/real/target.toml` with the full model.

**How it showed.** Validators logged "No replica completed POST /internal/v1/jobs in 30 s", and no replica led for two minutes.
The harness used a whole core, its event loop lagged by up to 1.9 s, and the machine had 27,000 sockets.

**Cause.** A poll invalidates the prefix cache if the review stamps have changed, and filling the cache reads them. `UntrainedContributor`
skipped that read. Once readiness needed a filled cache, each poll withdrew the readiness, which restarted the poll on a new connection.
The proxy that accepted those connections shares its event loop with the links between the replicas.

**Fix.** `UntrainedContributor.cache_next_batch` reads the stamps. The report's `resources.max_proxy_lag_s` now shows a saturated harness.

**Test.** None is automatic. In the next run, the largest lag was 0.03 s.
