# The CPU time of the tests

`make test` must take less than 10 minutes on two cores. With four workers it keeps both cores 93%
busy, so only CPU time matters. The figures are single runs of about 2,190 tests, pinned to two of 32
virtual cores while the load average was between 15 and 46. They include child processes.

| State | CPU time | Wall time |
|---|---|---|
| Compiled sources; no garbage collection or system authorities during pytest's imports | 1,258 s | 11:09 |
| Also one version 0 for the simulations of a worker, and `freeze_imports` in the commands | 1,142 s | 10:12 |

The last run still misses the limit. The demo took 2:43 and 224 CPU-seconds under the same conditions.

## Causes

About half of the time is in child processes, and their imports are its largest item.

- pip does not compile an editable package. With `PYTHONDONTWRITEBYTECODE`, a replica's imports took
  1.8 s instead of 0.8 s, so `make install` compiles the sources.
- The garbage collector took 0.14 s of a replica's 0.8 s of imports, and 1.2 s of the 4.8 s of torch
  with an optimizer. `mirelay contribute` does not freeze torch's objects, because it imports torch
  in the middle of a run, when a frozen cycle could hold weights.
- A simulation that is interrupted at its start took 17 s, and takes 8 s with a stored version 0.

## Without a gain

- The deterministic simulator has a flat profile, and garbage collection is 2% of it.
- The first optimizer imports `torch._dynamo`, for 2 s. Avoiding it would need torch's private API.
