# F65: a copy passed a validator that had just started

**Found by** an independent, model-run test of the gate and pay.

**How it showed.** Three halved copies were accepted, each as the first job of a restarted validator.

**Cause.** Gates did not wait for the replay of earlier versions. The limit on cosines also depended on the refusals that this process had made itself.

**Fix.** `ChainFollower.create_detector` builds a detector for each gate from the ledger: the ancestry of the turn's parent, and the recorded
cosines of the recent refusals. The follower only caches samples, and loads the missing ones first. A validator polls for jobs after its first replay, so
that no turn is trained for a gate that cannot answer. The secret coordinates are derived from its key, so a restart does not draw a new sampling error.

**Rejected.** Waiting inside the first gate: on a large model every assigned turn would be voided at `gate_timeout_ms`. Samples on disk would shorten a restart,
but need a new format, and a new machine would still wait.

**Cost.** With one validator, a restart stops assignment for the replay of 288 versions and their undone descendants. That took 4.3 s on the tiny model.
At 200M parameters it is about 16 GB of segments, which was not timed. A refusal by one validator moves the limit of all. A `copied_delta` finding may have
the further value `has_recent_source`, which needs no rules version.

**Tests.** `tests/validator/test_copy_flows.py::test_first_gate_after_a_start_waits_for_the_earlier_versions` fails without the fix.
`tests/validator/test_gate_memory.py::test_refusals_raise_the_limit_of_a_validator_that_starts_after_them` covers the limit.
