# F622: nobody could load a task that extends `sys.path`

**Found by** an independent, model-run test of the client. The fix of [F425](F425-unpinned-imports.md) caused it.

**Symptom.** A task file ran `sys.path.insert(0, library)` and imported a module from there. `network init` succeeded, and then every validator and contributor
refused the task, because that module was "missing or different".

**Cause.** `init` hashes the imports after the task has run, and the other programs checked them before.

**Fix.** If a pinned source changes the search path, the check before the run is skipped. Every load checks all packages after it has created the task.
The first fix skipped only packages that were not found. An independent, model-run attempt broke it with a copy that shadows an installed module.

**Rejected.** Hashing before the task runs, which would leave those modules unpinned.

**Cost.** Such a task's modules are imported before they are checked. A path that the task adds only later, in one of its methods, is still refused.

**Test.** `tests/tasks/test_pinned_imports.py::test_task_may_extend_the_search_path`.
