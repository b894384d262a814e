# F2101: `network voucher --output` did not sync its file

**Found by** a model-run reading of the operator's commands. No power loss was run.

**Symptom.** The command reported its vouchers before they were on the disk. After a failed write, the partial file stayed, and the repetition refused to overwrite it. No credits were at risk, because a voucher exists only in its text.

**Cause.** It is the only output that must not replace a file, so it did not use `write_output`.

**Fix.** It syncs the file and its directory, and deletes the file after a failed write.

**Cost.** Two syncs.

**Tests.** The two of vouchers in `tests/operator/test_output_paths.py`.
