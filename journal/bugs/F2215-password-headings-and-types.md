# F2215: labelled passwords were trained on in twelve more layouts

**Found by** an independent, model-run test of the fix of [F2194](F2194-more-password-layouts.md).

**Symptom.** Conversations were used with a password after `## Wi-Fi password`, an underlined heading, a numbered list, `Password 2:`, `username/password: bob /`, `Passwort für WLAN:`, `password1 =`, `str | None`, `&str`, `[]`, `@"` or `<-`.

**Cause.** The label and the separator lacked these forms.

**Fix.** They have them, in `TextFormat.PROSE` only. No list of layouts is complete.

**Cost.** See F2194.

**Test.** `test_password_is_found_with_any_whitespace` in `tests/tasks/test_password_layouts.py`.
