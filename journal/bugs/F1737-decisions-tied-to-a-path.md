# F1737: decisions lapsed under another path or on another machine

**Found by** an independent, model-run test of the contributor's client. After the documented move, the next turn trained on the excluded albums.

**Cause.** Decisions were stored under the hash of the path of `DATA`, and neither the manual nor `key restore` named their files.

**Fix.** A record applies to a renamed or copied `DATA`, to its parents and to its subdirectories. [The design](../data-selection.md) lists the
attempts that failed. The manual and `key restore` name the files. The key backup does not contain them, because it is made once, and would restore
old decisions as if they were current.

**Cost.** The selection files have new fields, and 0.4.0 cannot read them. Those of 0.4.0 are read unchanged.

**Test.** `test_decision_covers_later_files_under_another_path` and `test_decisions_of_version_0_4_0_apply` in
`tests/contributor/test_lasting_decisions.py`.

**Follow-up.** An independent, model-run reading of this fix found that a reset ignored another path's pattern for ever, even if the user gave it there again.
A new `--exclude` now ends that (`test_exclusion_overrides_an_earlier_reset_of_another_path` in `tests/contributor/test_other_data_paths.py`).
