# F2245: harmless text was skipped as a password (partly fixed)

**Found by** an independent, model-run test of the fixes of [F2194](F2194-more-password-layouts.md) and [F2215](F2215-password-headings-and-types.md), which caused it, in direct calls. No release had it.

**Symptom.** `has_secret` was true for `password1 == password2`, for `mkdir -p /data/db1` after `mongo`, and for a word such as `Python3` after a heading that ends with `password`.

**Cause.** Each has a label, and then a word with a letter and a digit.

**Fix.** A numbered label does not count before `==` and another password's name, and `-p` does not count after `mkdir`.

**Cost.** An unquoted value that contains `password` is not found after `password1 ==`.

**Still open.** The word after a heading has the form of a password, and a false match only skips its item. No fix was tried.

**Test.** `test_prose_about_passwords_is_usable` in `tests/tasks/test_password_layouts.py`. Its two headings are expected to fail.
