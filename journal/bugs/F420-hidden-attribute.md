# F420: files that a file manager hides were trained on

**Found by** a model-run review of the journal (promise S4), and reproduced in a test.

**Symptom.** Photos and text with the hidden attribute of macOS or Windows, or listed in a `.hidden` file of GNOME or KDE, entered the dataset.

**Cause.** The scan knew only names, marker files and sidecars.

**Fix.** `photos/hidden_files.py` checks each file, directory and link target. The selected directory is exempt, as it is from the names. So are
mount points, `/Volumes` and `/private`, which the systems hide themselves, or links to another drive would be skipped.

**Cost.** Two more `stat` calls per path. An operator's secret directory with such files gets another hash; its pack is unchanged.

**Limits.** Neither system was available, so the test adds their fields to `lstat`. Linux does not report the attribute of an NTFS or exFAT volume there.

**Test.** `tests/tasks/test_hidden_files.py`.
