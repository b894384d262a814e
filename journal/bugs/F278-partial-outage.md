# F278, open with no possible fix: an outage that spares some devices costs the others a fee

**Found by** a run of `scenarios/hostile-tickets.toml` on six heavily overloaded cores.

**Symptom.** One honest turn paid 10 for a missed lease of 1 s. Its process was running. Polls of several devices took 1.4 to 1.6 s, while those of others took 0.5 s.
The record does not show whether the leader or the simulation's link proxy delayed them.

**Cause.** One connected device refutes an outage.

**Not fixed.** That same rule keeps a group of accounts from excusing its own stalls. Counting a majority of silent devices was
[rejected](F39-short-outages.md), because half of the tickets in this scenario are hostile.

**Why no rule can fix it.** For any outage that delays a set of devices, the owner of those devices can delay their packets in the same way. The replicas then get the same inputs, and so decide alike.
The outage must be free, and the group's stall must pay. The test below and the second case of `test_short_outages_add_up_unless_one_device_stays_connected` have such a pair of histories.
Only a fault that the replicas can measure on each other is exempt from this argument ([F271](F271-low-bandwidth-everywhere.md), [F273](F273-late-minority-partition.md)).

**Test.** `scheduling/test_fee_attribution.py::test_outage_that_spares_one_device_costs_nothing` is expected to fail.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed
`test_short_outages_add_up_unless_one_device_stays_connected`, `test_outage_that_spares_one_device_costs_nothing`.
