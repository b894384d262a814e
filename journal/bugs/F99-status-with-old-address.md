# F99: `network status` in a second directory never learned a new address

**Found by** an independent, model-run test of machines, with the reproduction `status_ignores_replaced_address`.

**How it showed.** In a copy of `operator/` from before a replacement, every run said "replica 2: unreachable", and exited with 1.

**Cause.** The status queried the invite's addresses without reading the members, and only some commands stored new addresses.

**Fix.** The operator's clients store the addresses that they learn, and `network status` reads the members first. It sends no
checkpoint for that, so it still prints after a restore.

**Cost.** One more request, and up to 2 s while no replica serves.

**Test.** `tests/end_to_end/test_revocation.py::test_status_in_another_operator_directory_learns_a_new_address`.
