# F1972: labelled passwords in wrapped text and XML were trained on

**Found by** an independent, model-run test of the fix of F1739.

**How it showed.** 120 of 120 conversations were used with `password is` before a line break, `Password (Gmail): X`, `<password>X</password>` or
`set the password as X`. `X is my password`, `pass: X` and `password is Zeb(ra)4821` passed too.

**Cause.** The patterns required single spaces between the words, and a label directly before its verb or colon.

**Fix.** A further search runs around each label, on text whose whitespace and quotation markers are collapsed. It covers those layouts, for a value with a letter
and a digit or with six digits. An XML element can also have only letters. It belongs to `TextFormat.PROSE`, so committed hashes do not change.

A second test found that "boarding pass: LH1234", "First pass: 120000 rows" and "The password is public." skipped whole files. The label `pass` is now ignored after a listed word such as those,
and more adjectives count as descriptions. Other such words still skip a file, which is listed.

**Limit.** A value of only letters is still missed in the other new layouts.

**Cost.** Of 18,938 distinct paragraphs with `pass` or `pwd` in the sources and documentation of the installed packages (10.4 MB), it matches 4 that the earlier
label patterns allow. That search took 1.5 s.

**Test.** `tests/tasks/test_password_layouts.py`.
