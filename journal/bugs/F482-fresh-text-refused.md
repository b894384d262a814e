# F482: `rotate-secret` refused fresh text with short sequences

**Found by** the developer who fixed [F58](F58-used-secret-examples.md), as a lead. Splits of real files reproduced it.

**How it showed.** With `sequence_length = 16`, all 30 splits of source code into disjoint files were refused as already used.
Deleting the record did not help, because the command creates it again from the validators' files.

**Cause.** The allowance for chance came from a dataset's own duplicates, and a text dataset has none: it drops them.

**Fix.** A chance match is as likely one or two bytes later, and a copy matches at one offset only. The record has the hash of
each sequence without its last two bytes. The lower share of matches at those two offsets is the allowance. None of the 30
splits is refused now; F58 has the table.

**Rejected.** The matches of half-length blocks as the allowance: it hid an unshifted reuse of 10% in all 20 trials.

**Not a false refusal.** A header that starts the files of both datasets is shared text. It counts once, so it matters only if it
exceeds 1% of the new dataset. The error now says to remove it, as `init` demands too.

**Cost.** 8 bytes for each sequence in the record.

**Test.** `tests/operator/test_used_examples.py::test_reused_files_are_refused_and_chance_matches_are_not`.
