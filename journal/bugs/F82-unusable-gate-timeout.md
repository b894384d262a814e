# F82: `network set` accepted a `gate_timeout_ms` that voided every turn

**Found by** an independent, model-run test of the ledger's rules (the reproduction
`unusable_gate_timeout_is_accepted`).

**Symptom.** With 5 ms, every turn was voided, and `network status` reported no stall.

**Cause.** No rule bounded the value, and no stall described missing verdicts.

**Fix.** `init` and `set` require 2 s and two intervals. `set` checks this only if the timeout changes or the interval grows, so a
recorded value does not block other changes. No fixed bound suits every validator, so three such voids since the last verdict are
reported as the stall `gate_timeouts`.

**Rejected.** A check in `Parameters`, which also validates stored entries.

**Cost.** A new field in the status.

**Test.** `tests/operator/test_running_changes.py::test_unusable_gate_timeout_is_refused_only_when_it_changes` and
`tests/ledger/test_refusal_rates.py::test_gate_timeouts_are_a_stall_until_the_timeout_rises`.
