# F424: a network's options could exhaust a contributor's memory

**Found by** a model-run review of the journal, and reproduced under a limit of 6 GiB.

**Symptom.** `next-byte` with `width = 4096` and `depth = 64` filled 5.6 GiB before an allocation failed. Without the limit, it would take 51 GB.
A backbone's configuration was also built in full before its shapes were compared.

**Cause.** The client compares only the size of the published weights with its memory. The options can describe another model, and say nothing about activations.

**Fix.** `tasks/memory_guard.py` counts each tensor when a layer registers it, which precedes its initialization, and refuses a built-in model once four copies would not fit, and a custom one once it would not.
That case now ends at 1.2 GiB, with an error that names the cause. During the practice steps, it checks the process's memory after each module.

**Failed first.** Four times `numel()` for every task refused a sparse buffer of 4 MB, as an independent, model-run attempt to break the fix showed.

**Rejected.** Building on the meta device first: it misses the Python objects of a million layers, and not every model supports it. A limit on the address space: only Linux enforces it.

**Cost.** One reading of the process's memory per tensor, and per module in the practice steps. A process that relied on swap space is refused.
The guard acts between operations, so one operation can still allocate more than is free. That happens before a deposit is locked.

**Test.** `tests/tasks/test_memory_guard.py`.
