# F469: a task that prints corrupted the output of `--json`

**Found by** an independent, model-run test of the clients, as a lead.

**How it showed.** In the test only: its lines appeared between the receipts.

**Cause.** `check` and `contribute` run the task in their own process.

**Fix.** While they do, `sys.stdout` is standard error, and only the receipts use the original stream.

**Cost.** Native code that writes to descriptor 1 was not redirected, until [F662](F662-child-process-corrupts-json.md).

**Test.** `contributor/test_task_output.py`.

**A later lead** named `network init --json`. The `network` commands that can run a task now redirect `sys.stdout` too, under `--json`. The same file tests it.
