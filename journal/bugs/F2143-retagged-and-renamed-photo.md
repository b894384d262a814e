# F2143: a photo that was retagged and renamed lost its corrected label

**Found by** an independent, model-run test of the clients, at 922eb0e7.

**Symptom.** A photo manager changed a photo's tags and name between two scans. The next turn trained on it with its directory's class, which the user
had corrected.

**Cause.** A scan compared the content only of files with a labelled path or size.

**Fix.** It also compares every file that has changed since the previous scan, whose newest change time the record keeps.

**Cost.** Once a collection has a label, each new photo is read once more.

**Test.** `contributor/test_labels_across_paths.py::test_label_follows_a_photo_that_is_retagged_and_renamed`
