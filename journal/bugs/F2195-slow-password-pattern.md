# F2195: closing tags after a password's label took exponential time

**Found by** an independent, model-run reading of the fix of F2154, which caused it. No release had it.

**Symptom.** `password` before 40 `</td>` took 0.9 s of CPU time.

**Cause.** That tag matched both as markup and as a delimiter, so each of 16 repetitions doubled the alternatives.

**Fix.** A delimiting tag is no markup. That text takes under 1 ms, and 12 other repeated separators take under 10 ms each.

**Cost.** At most 16 parts can follow the first such tag, instead of 28.

**Test.** `tasks/test_password_layouts.py::test_delimiter_is_not_also_markup`
