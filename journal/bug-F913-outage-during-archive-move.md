# F913: a brief outage during a move omitted intact files

**Found by** a developer, from a lead of an independent, model-run test of the operator's tools.

**How it showed.** The old archive was down for 10 s during `mirror archive NEW --accept-data-loss`. The command reported 4 intact segments as lost, and recorded the new URL.

**Cause.** A file's first failure was final. The client also skipped the old archive for 300 s after one error.

**Fix.** Before it records anything, the command requests each lost file again, also from skipped mirrors, until a pass recovers none. The same case lost no file.
An outage that outlasts the last pass still counts as the loss that the flag accepts. The old store keeps those files.

**Cost.** 2 s for each pass. In a move, also 3 s for each lost file and unresponsive mirror.

**Test.** `end_to_end/test_archive_outages.py::test_briefly_unavailable_segment_is_not_lost`.

**Still open.** In an independent, model-run test, the old archive answered in 4 s and was down for 8 s. Three intact files were omitted, because the last pass has only the mirrors' timeout of 3 s. No test shows it.
