# The baseline

The tag `baseline` is commit `8c8b10ef56e349343d278ebf35b216bdc143924d`, the first that relays a model from
start to finish on a replicated cluster. Later versions are measured against it. It prefetches the head
and uses the real codec. It sends a turn as one segment at the end, starts the next holder only after the
gate, and has no standby by default.

## Its report

[baseline-report.json](baseline-report.json) is the full report of the first column. Each column is one
run of `mirelay demo` with its defaults (3 replicas, 25 accepted turns of 1.5 s, 20% cheaters, 10%
vanishing, seed 0, 2.2M parameters), on a 32-core AMD EPYC virtual machine with a load average near 25.

| | Defaults | Leader killed at version 12 |
|---|---|---|
| Test loss | 2.598 to 1.576 | 2.899 to 1.734 |
| Time for 25 accepted turns | 93 s | 88 s |
| Utilization | 41% | 38% |
| Handoff gap p50 / p95 / maximum | 1.2 / 5.6 / 8.6 s | 1.3 / 5.4 / 5.7 s |
| Honest forfeitures | 0 of 25 | 0 of 25 |
| Cheating submissions rejected | 6 of 6 | 6 of 6 |
| Promise violations | 0 | 0 |
| Calibrated steps per turn | 34 | 26 |

The new leader was seen 1.0 s after the kill. One vanished holder's turn was open at that moment, and was
voided instead of abandoned.

`make demo` in a fresh clone of the preceding commit, pinned to 2 cores, took 3 min 23 s, including pip
from a nearby mirror. `scenarios/benchmark.toml` (3 s turns, 10% cheaters, 5% vanishing), run once
shortly before the tag, had a utilization of 67% and a progress efficiency of 0.69.

## The pipeline against it

[docs/performance.md](../docs/performance.md) has the current figures.
The first one compared the tag with `9e5b734` plus the
calibration of `38aad15`. Two sequences ran at once, each alternating between the commits, at load
averages of 12 to 22. The same 25 turns took 21% less time and reached nearly the same test loss. The
median gap fell elevenfold. The price is twice the honest training, since every turn has a standby.
Two or three cheaters held a turn in each run, and no honest deposit was lost. The tag has no link
shaping, so this is loopback; the variant `none` in [pipeline.md](pipeline.md) is its design on home links.

## For whoever compares against it

- Calibration measures the machine, so the steps per turn, and with them both losses, follow its load. Fix
  `step_count` in the scenario.
- About 0.5 s of the 1.2 s median gap is the gate. The upper percentiles are cheaters' turns and 3 s leases
  of vanished holders, which only a standby can hide.
- Validators used 34 CPU seconds, start-up included, for 38 s of honest training.
