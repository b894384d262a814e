# F701: fault injection kept validators offline after a full disk

**Found by** a run of `scenarios/faults.toml` at 7941849, which stalled at 172 of 800 turns.

**How it showed.** After their disks had space again, all three validators reported that their self-test failed with `FileNotFoundError`. The ledger kept committing.

**Cause.** The self-test of [F51](F51-failing-validator.md) syncs a temporary file without a name. The simulation's launcher records each fsync by the file's path, and raised an error for that one.
A validator outside a simulation is not affected. Earlier runs probably passed because other faults restarted one validator in time.

**Fix.** The launcher records no fsync of a file without a name. The scenario is unchanged.

**Cost.** One `fstat` for each fsync of a simulated node.

**Test.** `test_file_without_a_name_can_be_synced` in `tests/simulation/test_fault_disks.py`.
