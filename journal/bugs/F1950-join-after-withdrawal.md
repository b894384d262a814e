# F1950: `join LINK` failed for an account that had withdrawn everything

**Found by** an independent, model-run test of the core (`join_link_fails_for_emptied_account`). The repeated command exited with "Account ... is not new".

**Cause.** It took an account without credits and turns for a new one, and asked for a sponsored deposit.

**Fix and cost.** It asks whether the ledger knows the account, which is one more read.

**Test.** The last of `tests/end_to_end/test_join_link.py`.
