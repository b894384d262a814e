# F2196: `--exclude` used a damaged `processor.json`

**Found by** an independent, model-run reading of the contributor. A unit test confirmed it.

**Symptom.** `--exclude` loaded the damaged file before the download that would have replaced it.

**Cause.** `find_downloaded_task` only tested that the file exists.

**Fix.** It compares the file's hash, so a damaged one is downloaded again.

**Cost.** One hash of that file for each command with `--exclude`.

**Test.** `contributor/test_exclusion_contents.py::test_damaged_processor_needs_a_download`
