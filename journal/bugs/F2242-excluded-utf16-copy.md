# F2242: the copy of an excluded UTF-16 file stopped the contributor

**Found by** an independent, model-run test of the fix of [F2155](F2155-excluded-unusable-text.md), which caused it. No release had it.

**Symptom.** On `next-byte`, `contribute` exited with "cannot read ... as UTF-8 text" for an exact copy with Russian text.

**Cause.** The excluded file was converted to UTF-8, but the copy was compared in its own encoding.

**Fix.** The comparison makes the same conversion.

**Cost.** A second comparison for a file in UTF-16 or UTF-32.

**Test.** `test_copy_in_a_wide_encoding_is_excluded` in `tests/contributor/test_exclusion_contents.py`.
