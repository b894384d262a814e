# F1919: on a long chain with a large secret dataset, no gate ended

**Found by** an independent, model-run test of the core, at 21e9e3c1.

**Symptom.** With 24,000 versions, 400,000 secret examples and a round trip of 80 ms to the replica, every submission was voided after
`gate_timeout_ms`. The validator logged nothing.

**Cause.** To find its cached gradient, a gate listed three refresh intervals of the lineage, here 2,250 records in pages of 64. Every call that ended
deleted all but the newest 128 records of the shared cache, and a background loop ended one every 2 s. A listing that took longer started again for
ever.

**Fix.** A call keeps the records that it has used. The search for a gradient lists the lineage only back to each cached one, newest first.

**Cost.** None. A gate still fetches up to one interval of records, in pages.

**Test.** `client/test_synchronizer.py::test_concurrent_calls_do_not_restart_a_long_lineage`.
