# F2154: passwords were trained on if markup separated them from their label

**Found by** an independent, model-run test of the fix of [F2051](F2051-password-after-a-ticket-word.md).

**Symptom.** 120 of 120 conversations were used in eight layouts, such as `DB_PASS=V`, `config["password"] = "V"`, `<b>Password:</b> V`, a table's row and a code fence.

**Cause.** Each layout had its own pattern, and `pass` needed a word boundary, which `_` is not.

**Fix.** One separator serves all labels: any quotes, emphasis, brackets, tags or code fence, with at least one delimiter such as `:`, `=` or `|`. It replaces four patterns. A value can start with a year, as `2024-summer` does.
It belongs to `TextFormat.PROSE`, so committed hashes do not change.

**Limit.** In these layouts, a value needs a letter and a digit, or six digits.

**Cost.** Of 18,962 distinct paragraphs with `pass` or `pwd` in the installed packages, 26 are skipped instead of 22. One of the four new ones has an example password, and three are other source code.

**Test.** `tests/tasks/test_password_layouts.py`.
