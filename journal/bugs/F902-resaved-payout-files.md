# F902: re-saved payout files were refused

**Found by** a model-run test with generated variants of a payout file, on a ledger in memory.

**How it showed.** Another header case, a padded header, a space after each delimiter, a whitespace-only line and an exponent were each refused.

**Cause.** The reader compared column names and numbers as exact text.

**Fix.** It normalizes column names, strips every cell but the reference, skips blank rows, and parses integers such as `300.00` and `3E+02`.
An invalid number is refused with its line, column and value.

**Rejected.** Reading `1.000` or `1,000`, whose value depends on the locale.

**Cost.** A file with a duplicate required column, in any case, is refused.

**Test.** `tests/operator/test_resaved_payout_files.py`.

**Since 0.4.0,** [one rule](../payout-export.md#one-rule-without-state) replaces this code and its tests.
