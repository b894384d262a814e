# F1763, text: a changed filter changed the hash of a custom task's secret data

**Found by** an independent, model-run test of upgrades from 0.3.0.

**Symptom.** After the upgrade, every validator exited, because a secret file with `Password: ...` was now skipped.

**Cause.** Pinned custom tasks call `scan_text_files`, whose default filter had changed. Only built-in tasks had methods that packed the earlier selections.

**Fix.** The filters and readers have one version, `TextFormat`, in a context variable, so it reaches them through any task's `load_dataset`.
If the hash differs, validators and the operator's commands load the data in each earlier format. That replaces four packing methods, and also covers the source files of `chat` and `speech`.
The scanners' rules are part of a format, so their two libraries are now pinned exactly.

A removed paragraph shifts the examples after it, and a custom task without ids derives them from its fingerprint. So if a load skipped text, and a used id is unknown,
a contributor also loads the earlier format once, and [compares the content](../used-text.md). A custom task that has ids, and cuts across the borders of files, still gets new examples.

**Rejected.** Searching subsets of the files for the hash needs no versions, but is exponential, and cannot undo a removed paragraph.

**Cost.** A validator whose data needs an earlier format loads it up to six times at its start.

**Tests.** `tasks/test_text_formats.py`, and the two tests of `contributor/test_used_text.py` that name this id.
