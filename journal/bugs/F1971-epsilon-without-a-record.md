# F1971: a removed `epsilon` did not stop a moved or upgraded contributor

**Found by** an independent, model-run test of the fix of F1743.

**How it showed.** A user took a turn under `epsilon` 8, and then moved to another machine as documented, or upgraded from 0.4.0. The operator removed
`epsilon`. `contribute` printed the general notice, and published a turn without noise.

**Cause.** Only `privacy.json` recorded the guarantee. The manual does not list it for a move, 0.4.0 wrote none, and without it everything was allowed.

**Fix.** Without that file, the guarantee is that of the recipe of the account's latest submission, or of its oldest listed turn if it has none. The ledger has both.
Listing the file for the move would not have covered the upgrade.

**Limit.** A notice that no turn followed is not in the ledger, so it does not move with the account.

**Cost.** Usually two more requests, once for each state directory.

**Test.** `test_guarantee_of_the_last_turn_applies_without_a_record` in `tests/contributor/test_privacy_terms.py`.

**Related.** The same test read that `--accept-weaker-privacy` recorded nothing while a turn was pending, so the client stopped despite it.
It now does (`test_agreement_during_a_pending_turn_is_recorded`).
