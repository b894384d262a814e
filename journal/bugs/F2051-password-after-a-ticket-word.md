# F2051: `pass: VALUE` was trained on after `john.day`, and so were values with symbols

**Found by** an independent, model-run test of the fixes of [F1972](F1972-password-layouts.md) and F1939.

**Symptom.** 120 of 120 conversations were used if the line before `pass: Zebra4000!` ended with `day`, `Mountain` or `travel`. So were `Password (Gmail): $Zebra4000`, `Zebra/4001`, `Zebra4002=` and `Zébra4003`.

**Cause.** The exception for "boarding pass" was tested after line breaks had become spaces, and after any text. A value had a short list of allowed symbols.

**Fix.** The exception needs its phrase at the start of a line, and a value of only capitals and digits. A value can have any ASCII symbol except quotes and angle brackets, and Latin, Greek or Cyrillic letters.
Of 20,000 random passwords of 12 characters with symbols, in the layouts of the test, the label patterns miss 98 instead of 10,258, and none that they found before.

**Limit.** A value that looks like a call, such as `ab(c1)`, or starts like `${` still counts as code in those layouts. `Travel pass: 839201` at the start of a line counts as a ticket.

**Cost.** Of 18,096 distinct paragraphs with `pass` or `pwd` in the installed packages, one more is skipped. So is a ticket's number in the middle of a line.

**Test.** `tests/tasks/test_password_layouts.py`, of which 120 cases failed before.
