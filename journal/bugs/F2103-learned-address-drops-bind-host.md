# F2103: `reissue-keys` dropped the bind host of a moved replica (partly fixed)

**Found by** reading, in an independent, model-run test of late fixes, and then reproduced.

**Symptom.** Another copy of the operator's directory had given a replica behind NAT a new port. `reissue-keys` then made it listen on its public address, which such a machine lacks.

**Cause.** A directory learns only the URL of such a move ([F1773](F1773-reissue-reverts-address.md)), and kept the earlier bind host only if that was a wildcard.

**Fix.** It also keeps it if the host is unchanged. The command prints the address on which a moved replica listens, and the key to edit.

**What remains** is part of F1773: the bind host of another machine is in no file of that directory, nor in the ledger. A wildcard would always bind, but would open the ports on interfaces that the operator had excluded.

**Test.** `test_learned_address_keeps_the_bind_host_of_the_same_machine` in `tests/end_to_end/test_recovery_keys.py`.

`test_learned_address_has_the_bind_host_of_another_machine` is the expected failure of what remains.
