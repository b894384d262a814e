# F2199: a label missed a retagged photo whose directory was moved into DATA

**Found by** an independent, model-run reading of the fix of F2143. A unit test confirmed it.

**Symptom.** A labelled photo is retagged outside `DATA`, another file of `DATA` changes, and the photo's directory is then moved in. The photo has the class of its directory, or none.

**Cause.** A file with a new path and size was read only if its change time was after the newest of the previous scan, and moving a directory keeps its files' times. By reading, one file with a future time has the same effect on all later ones.

**Fix.** The record keeps a hash of each file's stamp instead of one time, and a file with an unknown stamp is read. The hash omits the path, so a rename of a directory inside `DATA` reads nothing.

**Cost.** Once a collection has a label, its selection file has 11 more bytes for each file, and the photos of a directory that is moved in are read once more.

**Test.** `contributor/test_labels_across_paths.py::test_label_follows_a_retagged_photo_whose_directory_is_moved_in`
