# F212: a huge duration made `ledger verify` fail for ever

**Found by** an independent, model-run test of the operator's tools (the reproduction `huge_duration_breaks_ledger_verify`), and one of the
core (`huge_window_breaks_ledger`).

**How it showed.** After one turn with `turn_timeout_ms` or `window_ms` of 2^53 - 1, every export was invalid.

**Cause.** A deadline is the time plus a duration, and the verifier refused each integer above 2^53 - 1.

**Fix.** `network init` and `network set` limit every duration to 10^12 ms. The verifier accepts larger integers in events, which
it decides again exactly, so ledgers that have one verify. The types of commands keep their limits.

**Rejected.** A limit in the ledger's rules would not repair a stored ledger.

**Cost.** A network with such a duration must lower it with its next change of parameters.

**Tests.** The first two of `tests/ledger/test_operator_limits.py`.
