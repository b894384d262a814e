# F1724: killed commands leave secret data or a key (partly fixed)

**Found by** a model-run reading of the limits of [F925](F925-staging-directory-keeps-keys.md).

**Secret data, fixed.** `rotate-secret` copied a directory dataset straight to its final name beside each validator's, so a kill left a part of it there. The copy is now staged and renamed, and the next operator command deletes a killed one.
A complete copy whose rotation was never committed stays beside the validator's current dataset. `tests/operator/test_killed_rotation.py` kills a real process.

**The key, open.** A killed `network replace` leaves the successor's signing key in `replacement-*.json`, with mode 600, beside the operator's own key, until the command is repeated.
The ledger may already name that key, and the repetition must deliver the same one, so no other command can delete it.
Deleting it and replacing the replica once more needs a commit, and after a reboot the ledger cannot commit until exactly that key runs ([F76](F76-interrupted-replacement.md), whose test shows it). So the directory must be able to produce the key.
Deriving it from the operator's key and a stored nonce would pass the test, but whoever reads the directory could derive it too, so that is no fix.
The last test of `tests/end_to_end/test_staged_keys.py` is expected to fail.

Another copy of the operator directory still has no record of staged paths. That has no test.
