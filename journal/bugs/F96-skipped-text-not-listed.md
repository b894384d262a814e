# F96: text networks listed no skipped paths

**Found by** an independent, model-run test of real photos and text (promise K21).

**How it showed.** `Previews/`, with 80% of the text, was left out silently.

**Cause.** Only the photo index reported its scan.

**Fix.** Text directories get the same summary and report, which also name files with another suffix.

**Cost.** One more scan at the start.

**Test.** `test_skipped_text_paths_are_listed` in `tests/tasks/test_private_files.py`.

**An independent, model-run attempt to break the fix** found that the report made a writable cache directory necessary. Without one, all paths are printed.
