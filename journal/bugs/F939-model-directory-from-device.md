# F939: `model export -o /dev/null --model-directory D` failed after the download

**Found by** an independent, model-run test.

**How it showed.** The command failed with "No such device".

**Cause.** The conversion reads the weights back from `--output`, which a device or a pipe cannot provide.

**Fix.** The command refuses that combination before any download, and asks for a file.

**Cost.** None.

**Test.** `test_model_directory_with_an_unreadable_output_is_refused` in `tests/contributor/test_export_outputs.py`.
