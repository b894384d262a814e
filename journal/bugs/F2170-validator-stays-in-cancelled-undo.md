# F2170: a validator stayed in a cancelled undo

**Found by** an independent, model-run test of the core, at 922eb0e7.

**Symptom.** An undo waited for a slow archive. After `cancel-undo`, the next version came after 58 s, or 137 s with a larger model.

**Cause.** A validator continues a job whose lease it has lost, since its verdict may still be the first. An undo occupies the loop of the gates.

**Fix.** It ends the job once the undo is no longer pending. A first attempt asked while it renewed the lease, which a validator stops doing after 15 s without progress.

**Cost.** None.

**Test.** `validator/test_undo_flows.py::test_validator_leaves_a_cancelled_undo`
