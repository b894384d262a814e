# F47: exports with `--invite` went backward

**Found by** an independent, model-run check of clients' recorded requests (promise B7).

**How it showed.** With two of five replicas cut off, successive exports alternated between an old and the current version.

**Cause.** Without a state directory, nothing gave a read a minimum index.

**Fix.** Exports and a single `mirror publish` confirm their view, as in [F49](F49-success-on-a-minority.md). Without a confirmation, `--invite` exports nothing. With a state directory,
whose checkpoint keeps versions monotonic, the export is written and the command exits with 1, so a lone surviving replica can still be read.

**Cost.** During an outage, `--invite` exports only with `--version`, and other exports wait for 12 s first.

**Test.** `test_commands_fail_on_a_minority` in `tests/end_to_end/test_outdated_views.py`.
