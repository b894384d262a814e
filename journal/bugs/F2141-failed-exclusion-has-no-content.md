# F2141: `--exclude` stored no content if its command failed

**Found by** an independent, model-run test of the clients, at 922eb0e7.

**Symptom.** `check DATA --exclude Kids` stored the pattern, and then failed on the service's lock or on an outage. The user moved `Kids` out of
`DATA`, and the next turn published its copies.

**Cause.** Only a later step read the excluded files, because their signatures depend on the network's task.

**Fix.** The command reads them at once. `join` and every start keep the task in `task.json`, so that needs no network.

**Limit.** A text or speech network's processor is downloaded at the first start, and a directory from 0.4.0 or `key restore` gets the task then. If
that first command meets an outage, or any is interrupted while it reads, only the pattern is stored.

**Cost.** One more file in the state directory. The excluded files are read before the question instead of after it.

**Test.** `contributor/test_selection_commands.py::test_failed_command_stores_the_excluded_content`
