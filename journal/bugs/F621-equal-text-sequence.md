# F621: one equal sequence made `init` refuse a text network

**Found by** a model-run review, and reproduced in process.

**Symptom.** Python's standard library, C headers and this journal were each split four times by file. All 12 splits were refused, 8 of them for 4 to 15 equal sequences among thousands.
The error did not say where those were.

**Cause.** The calibrator allowed no equal example. That suits photos, but licences and idioms recur in independent text.

**Fix.** For text, only the operator's estimate of shared text applies, with its limit of 1%, as in `rotate-secret`. It accepts 11 of the splits, and refuses one of the headers at 13%.

**Cost.** A small file may be in both datasets.

**Test.** `tests/tasks/test_ordinary_datasets.py::test_text_may_share_a_licence_but_no_file`.
