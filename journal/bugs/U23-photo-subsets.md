# U23: `simulate --data` crashed on every photo task

**Cause.** A simulated contributor's data is a subset file. The adapter copies the task's members and replaces `load_dataset`.
Photo tasks later gained `load_contributed_dataset`, which the trainer prefers. The adapter copied it, and it read the subset
file as a photo pack.

**Fix.** The adapter omits every `load_*dataset` and `pack_*dataset` member. It had also copied two such packing methods.

**Test.** `test_trainer_loads_a_subset_of_photos`. Its first draft passed without the fix: a task specification without a recipe
counts as format 1, whose wrapper hides the member.

## Why no test noticed, and what runs now

The tests of `scenarios/real` only parsed the files, because their data needs downloads. `tests/smoke` now runs all 23 scenario
files, and the 18 benchmarks that the manual names, as processes on generated data. A test fails if a page names another one.

- **Scenarios are shrunk by one table of limits,** and not copied, so a new file is covered without an edit. Benchmarks get small
  options, or patched constants where they have none.
- **No other scenario or benchmark crashed.**
- **Cost.** The tests' durations add up to about 40 minutes on busy cores, and the longest is 192 s. Sixteen workers should
  therefore need 3 to 4 minutes, which was not measured.

Most of the work was data that the calibration accepts. It requires that turns still improve the model after the warm-up.

| Generated images | Result |
|---|---|
| One smooth color pattern for each class, plus gray noise | Too easy. The three classifiers `fine-tuning`, `full-size` and `mlp` were refused. |
| Four random prototypes for each class, plus color noise | The colorizer was refused: brightness said nothing about color. |
| The same in gray, with a hue that follows the brightness | Only `masked-photos` was refused: no patch predicts another. |
| The same, plus a repeated random tile | `masked-photos` passed, and two classifiers and the colorizer were refused. |

So `masked-photos` has the last dataset, and the others the third. A change of the recipe or the calibration may need other data again.

**Not covered.** `promise_check` runs only until its first paid turn. `peers` computes its bounds, and installs no framework.
`full-size` runs on one machine. Four turns reach few of a scenario's cheaters and faults. Benchmarks that only the journal names do not run.
