# F76: one reboot during `network replace` stopped the ledger

**Found by** the deterministic simulator, and on real processes by an independent, model-run test of machines, with the
reproduction `interrupted_replacement_cannot_be_repeated`.

**How it showed.** A follower rebooted between the command's health check and the commit. The leader had fenced the old replica,
and the rebooted one counts only while all three run. The successor's directory did not exist, and every repetition refused with
"would stop the ledger".

**Cause.** The directory appeared only after a commit that needed the process in it.

**Fix.** A replica's status lists the replaced keys in its log, committed or not. If one lists the plan's key, and no replica leads
for 5 s, the repeated command writes the directory. That needs no serving replica, because the plan holds the peers. It keeps the
plan and exits with 1, since the entry can still be truncated: only a run that finds the key in the ledger reports success.

**Rejected.**
- Comparing generations instead of keys: another copy of the operator's directory may have proposed the same generation.
- Reporting success at once: peers that never store the entry fence the old process only in memory.

**Cost.** The operator runs the command a third time. Replicas of the previous release list no keys, so the entry must be in the
log of an upgraded one.

**Test.** `tests/end_to_end/test_revocation.py::test_reboot_during_a_replacement_yields_the_successor`.

**An independent, model-run attempt to break the fix** found that this path wrote a deployed key again ([F23](F23-leftover-plan.md)). It
also suspected, by reading, that the path ignores `--host` and `--port`. A test confirmed that: a repetition with another port wrote the
plan's directory and did not mention the address.
- Fix: both paths share one check, which refuses an address that differs from the plan's before anything is written. The logged entry
  names the plan's address, so the new one cannot be adopted. The check has no cost.
- Test: `tests/end_to_end/test_leaderless_replacement.py::test_address_that_differs_from_the_plan_is_refused`.
