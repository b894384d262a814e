# The CPU time of the tests

`make test` must take less than 10 minutes on two cores. With four workers it keeps both cores 93%
busy, so only CPU time matters. The figures are single runs of about 2,190 tests, pinned to two of 32
virtual cores while the load average was between 15 and 46. They include child processes.

| State | CPU time | Wall time |
|---|---|---|
| Compiled sources; no garbage collection or system authorities during pytest's imports | 1,258 s | 11:09 |
| Also one version 0 for the simulations of a worker, and `freeze_imports` in the commands | 1,142 s | 10:12 |

That run still missed the limit. The demo took 2:43 and 224 CPU-seconds under the same conditions.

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

## A fork server

The target was 7:30, and **it is missed**. Each row is one run on two pinned cores, at a load average of 13 to 41.
The first three ran at the same time. The product and the tests also changed in other ways between the rows.

| State | Tests | CPU time | Wall time |
|---|---|---|---|
| 2343354. One test of about 15 s ended early, through an error of the measurement. | 2,196 | 1,037 s | 9:24 |
| Forked replicas, and one calibration for all workers (924044c) | 2,238 | 924 s | 8:11 |
| The same with six workers | 2,238 | 986 s | 8:29 |
| Also forked short commands, but outdated seeds for the mutants | 2,260 | 1,098 s | 9:42 |
| With new seeds. An outdated release archive kept one worker in a timeout of 120 s. | 2,292 | 872 s | 8:16 |

- The tests start about 200 replicas, and each spent 0.8 s on importing 780 modules, none of which took over
  13 ms. `tests/support/fork_server.py` forks them from `multiprocessing`'s fork server. They are still separate
  processes, but share one hash seed. The replicas of a `simulate` process and the commands of the contributor's
  journey still start new interpreters.
- `time` does not count the children of a fork server, and first suggested a gain of a third. The table
  comes from a parent that is a subreaper.
- **A change of the rules changes every schedule of the deterministic simulator.** The mutant tests then
  search for new seeds, which took 76 s and 144 s instead of 6 s. They now warn, and
  `python -m tests.deterministic.first_seeds` stores new seeds.

| Rejected | Gain |
|---|---|
| A threshold of 50,000 for the garbage collector | None. Collections took 15 s in all before, and 23 s with it. |
| A tick of 110 ms instead of 20 ms | An idle replica uses 3.4% of a core instead of 5.3%, but heartbeats and elections would be late. |
| No fsync for the write counter, which the tests keep on a disk | 0.4 ms for each entry |
| Caching pytest's rewritten assertions despite `PYTHONDONTWRITEBYTECODE` | 5 s for each worker, but a fresh clone would spend 10 s on the cache. |

What remains is flat. The largest tests are the simulation with a killed leader (57 s), the one with every kind
of fault (52 s), and 128 seeds of the deterministic simulator (39 s). No test was deleted.

## Two targets

By release 0.5.0, `make test` took 42 minutes on two cores. One run of its 6,596 tests had 6,700 s of test time, half of it in `end_to_end` and `contributor`.

| A function is slow above a mean of, s | 0.5 | 1 | 2 | 3 | 5 |
|---|---|---|---|---|---|
| Slow functions | 814 | 668 | 523 | 444 | 277 |
| Tests that remain; their seconds | 4,502; 208 | 4,924; 380 | 5,778; 700 | 5,912; 978 | 6,214; 1,832 |

Those counts also call a function slow whose cases sum to four times the limit. The limit is 2.5 s. A module is slow as a whole if 60% of its functions are, because otherwise a fast test would pay for their shared fixture.
The other 6,216 tests then took **7.6 minutes** on two cores of a busy machine, and the 830 slow ones 7.6 minutes with 14 workers. No test was deleted for this.

Test modules had about 220 imports from each other. A script moved each imported name, with the definitions that it uses, to `tests/support`. One fixture lost its import on the way, which `pytest --setup-plan` showed without running a test.
