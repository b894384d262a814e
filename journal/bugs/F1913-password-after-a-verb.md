# F1913: a password after "is" was trained on in several languages

**Found by** an independent, model-run test of the clients (promise K4).

**How it showed.** 40 of 40 conversations with a password after the Chinese, Japanese, Korean or Russian "is" were used. With a colon, all were skipped.

**Cause.** The pattern had those languages' labels, but only Western European verbs, between spaces.

**Fix.** The fix of F1739 already found those four sentences, and the escaped tokens and card numbers of the same report. It missed other verbs and particles,
`Пароль от почты: ...`, `password's`, Cyrillic values, and Swedish, Polish and Turkish. In Chinese, Japanese and Korean, any 6 characters of the script may now precede the value.
After these verbs, a value needs a letter and a digit, or six digits. The rules apply from `TextFormat.PROSE`, so no committed hash changes.

**Cost.** The share of ordinary text in these languages that is now skipped was not measured. 10 model-written sentences about passwords stay usable.

**Tests.** `tests/tasks/test_password_languages.py`.
