# F686: a host with an invalid `xn--` label locked contributors out

**Found by** an independent, model-run test of the operator's tools (the reproduction `invalid_host_locks_out_contributors`).

**How it showed.** `network replace` accepted a truncated internationalized name. Every later command of a contributor with a proxy variable failed to decode it, also after the
operator had corrected the address.

**Cause.** The host's check read only its characters. The client decoded the name to select a proxy, and that error was no failure of one replica.

**Fix.** `network init` and `replace` refuse such a name, which also protects clients of 0.2.0. An address that the ledger already has is not checked, so that it can be replaced.
The client selects its proxy by the undecoded name.

**Cost.** None.

**Test.** `tests/operator/test_specification.py`, `tests/end_to_end/test_replacement_host.py`, and `test_undecodable_host_is_left_to_fail_as_one_replica` in `tests/contributor/test_proxy.py`.
