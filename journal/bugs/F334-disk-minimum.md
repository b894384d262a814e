# F334: the client needed more disk than the manual said

**Found by** an independent, model-run test of the clients (promise K8).

**How it showed.** `--max-disk` of four times the model was refused. The manual's minimum was twice.

**Cause.** The requirement counted two copies that spill from memory, for every model.

**Fix.** They count only from 64 MiB, where spilling starts.

**Second fix.** Such a model still needed four times its size plus a submission, and used up to six times. The downloads had a limit of their own, and always kept room for one more snapshot.
Now the downloads, the spilled copies and the submission share one limit of four times the model. A download reserves only its own size, and the two copies count only once a version
is held, so a newcomer's first download has the whole limit. The minimum is three times the model plus a submission.

**Rejected.** Keeping the copies in memory would undo what lets 200M parameters train in 5 GB.

**Cost.** While a large model's contributor follows the head, under twice the model remains for downloads. At 7% for each version, its snapshot is deleted about 12 versions later, instead of 28.
A process that restarts after that downloads a snapshot again. These figures are calculated, and no model of that size was run.

**Tests.** `test_four_times_the_size_of_the_model_is_enough_disk` in `tests/contributor/test_findings.py` was the expected failure. `tests/contributor/test_disk_use.py` counts real files and mappings.
`test_disk_limit_that_the_remedy_names_is_accepted` now offers 3 GB instead of 4, which no longer causes its warning.
