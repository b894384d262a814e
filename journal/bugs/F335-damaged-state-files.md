# F335: a damaged `invite.json` or `index.json` blocked its own repair

**Found by** an independent, model-run test of the clients (promises K11 and K14).

**How it showed.** `join`, `key restore` and `accept-restore` all failed on the file, and named no remedy.

**Cause.** Each read the file before replacing it.

**Fix.** `join` and `key restore` replace a damaged invite, and `accept-restore` a damaged checkpoint, also the operator's. The errors say so.

**Cost.** With a damaged invite, nothing checks that the new one is of the same network; the checkpoint then refuses another history.

**Test.** `test_named_remedy_replaces_a_damaged_file` in `tests/contributor/test_state_recovery.py`.
