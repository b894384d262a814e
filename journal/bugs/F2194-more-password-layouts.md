# F2194: labelled passwords were trained on in eight more layouts (partly fixed)

**Found by** an independent, model-run test of the fix of F2154.

**Symptom.** 120 of 120 conversations were used with a password after a heading, `<br>`, a bullet, `$dbpass`, `dbPass`, `setPassword(`, `Optional[str]` or BBCode. Test results such as `| PASS | 1200ms |` were skipped.

**Cause.** The separator lacked that markup, and `pass` could follow no letter.

**Fix.** The separator has them, and `~~~`. `pass` may follow one of 11 prefixes, such as `db`. Any prefix would also match `bypass` and `renderPass`. In a table, `pass` before a date, or a duration in milliseconds or less, is no label.

**Cost.** Of 18,962 distinct paragraphs with `pass` or `pwd` in the installed packages, this pattern matches the same 10 as before.

**Still open.** A value in brackets before more text, which looks like a placeholder, and one after a tag of over 80 characters. No fix was tried.

**Tests.** `tests/tasks/test_password_layouts.py`. `test_password_is_found_in_brackets_and_after_a_long_tag` is expected to fail.

A later independent, model-run test also missed `<h2>Password</h2><p>V</p>` and `mysql -u root -pV` in direct calls. Both are expected failures.
