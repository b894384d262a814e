# F337: a contributor on a slow link never rejoined a busy network

**Found by** an independent, model-run test of the clients.

**Symptom.** After 180 versions of others, `contribute` at 25 kB/s got no ticket.

**Cause.** A response was discarded if a heartbeat had meanwhile seen a newer index, so a page of versions that took longer than that was read for ever.

**Fix.** Pages of versions, and revisions of the parameters and the recipe, never change. They are compared only with the index at the start of their attempt. So is the status
where only its terms are used.

**Rejected.** Doing that for every read. A caller of `get_head` could then see the version decrease.

**Cost.** A page can lack a version that a concurrent call has just seen.

**Test.** `client/test_slow_paths.py::test_slow_page_of_versions_survives_concurrent_heartbeats`, which fails without the fix.
