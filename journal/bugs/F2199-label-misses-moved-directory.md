# F2199: a label misses a retagged photo whose directory is moved into DATA (open)

**Found by** an independent, model-run reading of the fix of F2143. A unit test confirmed it.

**Symptom.** A labelled photo is retagged outside `DATA`, another file of `DATA` changes, and the photo's directory is then moved in. The photo has the class of its directory, or none.

**Cause.** A file with a new path and size is read only if its change time is after `label_scan_ns`, and moving a directory keeps its files' times. By reading, one file with a future time has the same effect on all later ones.

**Why it is open.** No fix was tried. It needs a stored stamp for each file instead of one time.

**Test.** `contributor/test_labels_across_paths.py::test_label_follows_a_retagged_photo_whose_directory_is_moved_in` is expected to fail.
