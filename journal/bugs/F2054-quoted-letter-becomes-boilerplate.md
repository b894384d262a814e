# F2054: five quotations made an excluded letter boilerplate (partly fixed)

**Found by** an independent, model-run test of the fix of [F1936](F1936-shared-footer-excludes-all.md).

**Symptom.** Five longer replies quoted an excluded letter of 2.6 kB. An accepted turn trained on a copy of the letter with a postscript, and the replies were usable too. With four replies, all were skipped.

**Cause.** Windows that more than 4 different files share were ignored in every file, even if they were all of the excluded text, or most of the file.

**Fix.** A file that is half excluded text is skipped, as before F1936, whatever counts as boilerplate. So is a file that has the first and the last window of an excluded text at their original distance.
For that, the exclusion of a text of 63 to about 4,100 letters stores two more ids. Both changes only skip more.

**Open.** A part of an excluded text that 5 different longer files share is still trained on there, such as a letter that they quote without its first line. It cannot be told from the footer of F1936.

**Cost.** A file or record that is half footer or template is skipped with any excluded one that has it ([F2052](F2052-long-shared-footer.md)). Excluding a file with nothing but the footer skips all that have it.

**Since F2150.** Under [one rule](F2150-exclusion-misses-other-kinds.md), the number of quoting files no longer matters. Only a partial quotation of under 780 letters stays open, as in F1937.

**Tests.** `test_quotations_do_not_release_an_edited_copy` and `test_exclusion_covers_many_replies_that_quote_it` in `tests/contributor/test_excluded_text_records.py`. The second has expected failures for the open part.
