# F1939: a password with a dot or a leading symbol was trained on

**Found by** an independent, model-run test of the fix of [F1972](F1972-password-layouts.md).

**Symptom.** 120 of 120 examples with values such as `Zebra.4000x` and `#Zebra4001` were used.

**Cause.** In the new layouts, a value had to start with a letter or a digit, and had no dot.

**Fix.** It may start with `!`, `@` or `#`, and have a dot before a digit. In an XML element, any value of 6 characters counts that is no placeholder.

**Limit.** [F2051](F2051-password-after-a-ticket-word.md) allows the other symbols.

**Cost.** The ordinary text that this skips was not measured.

**Test.** `tests/tasks/test_password_layouts.py`.
