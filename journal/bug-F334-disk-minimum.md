# F334: the client needed more disk than the manual said (partly open)

**Found by** an independent, model-run test of the clients (promise K8).

**How it showed.** `--max-disk` of four times the model was refused. The manual's minimum was twice.

**Cause.** The requirement counted two copies that spill from memory, for every model.

**Fix.** They count only from 64 MiB, where spilling starts.

**Open.** Such a model needs four times its size plus a submission, and uses up to six times. Keeping the copies in memory instead would
undo what lets 200M parameters train in 5 GB; that was not tried.

**Test.** `test_four_times_the_size_of_the_model_is_enough_disk` in `tests/contributor/test_findings.py`, an expected failure for the large model.
