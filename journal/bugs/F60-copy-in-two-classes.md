# F60: a photo with a resized copy in another class was used twice

**Found by** an independent, model-run test of real photos and text (promises K20 and K22).

**How it showed.** `check` counted 400 usable photos where 200 were in one class and 100 in two.

**Cause.** Inexact copies were searched only within a class, deliberately, because a small defect can separate two classes.

**Fix.** A contributor's photos are also compared across classes, and every member of a mixed group is skipped and listed. A copy of a used
photo stays used in any class. The operator's datasets keep the old rule: their labels are trusted, and their hashes must not change.

**Cost.** A second search for copies at each load of a labelled directory. A contributor cannot supply near-identical photos of two classes.

**Test.** `test_photo_with_a_resized_copy_in_another_class_is_skipped` in `tests/tasks/test_private_files.py`.
