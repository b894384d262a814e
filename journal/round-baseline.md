# The baseline of 0.4.0 on real data

**The baseline commit is 6de63dd6.** It is release 0.3.0 (2ed6c393) with only the fix of
[U23](bugs/U23-photo-subsets.md), without which three of the four scenarios cannot run.

## Method

From a plain copy of that commit, with the data of [docs/real-data.md](../docs/performance.md):

    taskset -c 0-7 mirelay simulate scenarios/real/NAME.toml --seed 1 --data photos --report NAME.json

`fine-tuning` adds `--checkpoint backbone.safetensors`, which is the documented ViT-Tiny. `text` has `--data text.pack`, with
1,114,618 sequences and the fingerprint `49b1ce0d3918a65a5a894699d15a94b2fcab8813c4d32d794a93ebfd17bd67d4`. That is not the
pack of [real-workloads.md](real-workloads.md), so its split differs from that of earlier results.

Each run had 8 of the 32 virtual cores of a Xeon with AMX. **The other 24 were busy** with builds and tests, at load averages
of 12 to 140. Each figure is from one run. A claim of a speedup needs alternating runs of both commits, and not this table.

`simulate` runs the ideal relay at the scenario's learning rate. `benchmarks.learning_speed` selects the best of six, so its
progress efficiency is another quantity.

## First run, on shared cores

Tests at the lowest scheduling priority ran on the same 8 cores during most of this run, and some at normal priority during
the calibration and the start of the relay. Its rates, gaps and efficiency are therefore disturbed, and so is the number of
steps in a turn, on which the accuracy depends.

| | `classification` |
|---|---|
| Steps of a calibrated turn | 26 |
| Versions, and seconds | 238 in 339 |
| Every collection offered | yes |
| Versions an hour | 2,526 |
| Paid honest people an hour | 2,346 |
| Handoff gap: median, 95th percentile, maximum, s | 0.996, 1.8, 2.81 |
| Final test loss, accuracy | 1.1525, 57.9% |
| The same, pooled | 0.7135, 76.4% |
| Pooled gap (pooled minus network) | -0.4390, +18.6 points |
| Progress efficiency | 3.37 |
| Honest turns, submissions | 239, 239 |
| Honest refusals, fees, forfeits | 2, 0, 0 |
| Cheaters' net credits | -267 |
| Promise violations | 0 |

Turns last 5 s, so 2,346 people an hour correspond to 65 at turns of 180 s.

The command took 24 minutes, of which the network ran for 6. Version 0 took about 4, scoring and checking 3, the ideal relay 3
and pooled training 8. `--initial-model` and `--baselines` save 15 of those minutes in a repetition.

## Runs on reserved cores

| | `fine-tuning` | `masked-photos` | `text` |
|---|---|---|---|
| Steps of a calibrated turn | 27 | 40 | 83 |
| Versions, and seconds | 203 in 296 | 239 in 426 | 61 in 88 |
| Every collection offered | yes | yes | yes |
| Versions an hour | 2,465 | 2,019 | 2,482 |
| Paid honest people an hour | 1,797 | 1,977 | 2,482 |
| Handoff gap: median, 95th percentile, maximum, s | 0.932, 1.85, 3.27 | 1.38, 1.85, 6.41 | 1.13, 1.31, 4.85 |
| Final test loss, accuracy | 0.6446, 77.1% | 0.1776 | 1.6724, 55.1% |
| The same, pooled | 0.4152, 86.1% | 0.1742 | 1.5125, 58.7% |
| Pooled gap (pooled minus network) | -0.2294, +9.0 points | -0.0034 | -0.1599, +3.6 points |
| Progress efficiency | 1.91 | 6.48 | 2.74 |
| Honest turns, submissions | 205, 205 | 238, 238 | 61, 61 |
| Honest refusals, fees, forfeits | 4, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Cheaters' net credits | -158 | -172 | -50 |
| Promise violations | 0 | 0 | 0 |

- `masked-photos` exited with 1 after its report, through [F1081](bugs/F1081-socket-closed-twice.md).
- **`text` did not start as committed:** on this machine, its minimum turn needed 2,427 ms of the 2,250 that its deadline allowed. The table has a copy with the
  `turn_timeout_ms = 13083` that the error advises. Tests shared its cores during the ideal relay and pooled training.
- A repetition of `classification` was stopped to free the cores, so its first run stands.
