# F662: a task's child process or native code corrupted the output of `--json`

**Found by** an independent, model-run attempt to break the fix of [F469](F469-task-output-corrupts-json.md), as a lead.

**How it showed.** With a task that runs `echo`, or calls `puts`, the output of `check --json`, `contribute --json` and `network init --json` was not JSON.

**Cause.** Only `sys.stdout` was redirected, and only during the work. Descriptor 1 was not, and an exit handler ran after the redirection.

**Fix.** Under `--json`, a command that can run a task's code writes its results to a duplicate of descriptor 1, which children do not inherit, and makes descriptor 1 standard error until the exit.
`model export`, `demo` and `simulate` had no redirection, and now have this one.

**Cost.** Under `--json`, these commands write a file named `/dev/stdout` to standard error. It was not run on Windows.

**Tests.** `test_child_process_and_native_code_leave_only_json_on_standard_output` and the case `native` in `tests/contributor/test_task_output.py`.
