# F2197: an excluded file with an unsupported suffix covers no copies (open)

**Found by** an independent, model-run reading of the contributor. A unit test confirmed it.

**Symptom.** After `--exclude '*.bak'`, a copy of `diary.txt.bak` named `copy.txt` stays usable.

**Cause.** Only files with one of the task's suffixes are read.

**Why it is open.** No fix was tried. Windows take two thirds of a text's size, so reading each excluded file could repeat F2172. Also, whoever excludes backups rarely means their originals.

**Test.** `contributor/test_exclusion_contents.py::test_excluded_file_covers_its_copy` is expected to fail for that path.
