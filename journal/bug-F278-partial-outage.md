# F278, open: an outage that spares some devices costs the others a fee

**Found by** a run of `scenarios/hostile-tickets.toml` on six heavily overloaded cores.

**Symptom.** One honest turn paid 10 for a missed lease of 1 s. Its process was running. Polls of several devices took 1.4 to 1.6 s, while those of others took 0.5 s.
The record does not show whether the leader or the simulation's link proxy delayed them.

**Cause.** One connected device refutes an outage.

**Not fixed.** That same rule keeps a group of accounts from excusing its own stalls. Counting a majority of silent devices was
[rejected](bug-F39-short-outages.md), because half of the tickets in this scenario are hostile. No other fix was attempted.

**Test.** `scheduling/test_fee_attribution.py::test_outage_that_spares_one_device_costs_nothing` is expected to fail.
