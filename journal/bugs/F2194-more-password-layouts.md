# F2194: labelled passwords were trained on in eight more layouts

**Found by** an independent, model-run test of the fix of F2154.

**Symptom.** 120 of 120 conversations were used with a password after a heading, `<br>`, a bullet, `$dbpass`, `dbPass`, `setPassword(`, `Optional[str]` or BBCode. Test results such as `| PASS | 1200ms |` were skipped.

**Cause.** The separator lacked that markup, and `pass` could follow no letter.

**Fix.** The separator has them, and `~~~`. `pass` may follow one of 11 prefixes, such as `db`. Any prefix would also match `bypass` and `renderPass`. In a table, `pass` before a date, or a duration in milliseconds or less, is no label.

**Cost.** Of 18,962 distinct paragraphs with `pass` or `pwd` in the installed packages, this pattern matches the same 10 as before.

**Second fix.** A later test also missed a value in brackets, and one after a tag of over 80 characters, an HTML heading or `mysql -p`.
Brackets count if they enclose one word that is no placeholder. The text is searched again without long attributes. `-p` counts after `mysql`, `mariadb`, `sshpass`, MongoDB's tools, and `docker login` or `podman login`.

**Cost of the second fix**, together with [F2215](F2215-password-headings-and-types.md). Of 66,457 distinct paragraphs of installed code and manuals with a label or such a command, 320 are skipped instead of 319. The new one has an example password.
The search for wrapped credentials takes 15 s on them instead of 11. With 28 repeated separators and labels, its time stays linear, and at most 1.5 s for 80 kB.

**Tests.** `tests/tasks/test_password_layouts.py`.
