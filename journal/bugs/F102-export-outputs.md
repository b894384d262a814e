# F102: exports replaced links and pipes

**Found by** a model-run test of failures that users of other tools report (promise K27).

**How it showed.** `model export -o LINK` replaced the link and left its target unchanged. The reader of `ledger export -o FIFO` got
nothing. With `umask 077`, a payout file had mode 644.

**Cause.** Outputs that a user names went through the writer of Mirelay's own files, which renames a temporary file and sets a fixed mode.

**Fix.** `open_output` writes into a pipe or device, and otherwise replaces the link's target, with at most its previous permissions. Every new file obeys the umask.
`-o /dev/stdout` is refused, because the summary would be appended to the export.

**Cost.** An interrupted export into a pipe leaves its reader a prefix; the exit code says so.

**Test.** `tests/contributor/test_export_outputs.py`.

`model export` also called the trainable count "parameters", which misled with LoRA. Its message now says "trainable parameters".
