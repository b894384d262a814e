# F445: a recovering peer kept a challenge window running

**Found by** an independent, model-run test of the core, by reading. It was shown in a test of the probe, and not on real processes.

**Symptom.** Clients reach only a peer that is recovering or has no leader. No challenge can arrive, but ledger time runs.

**Cause.** The probe of [F312](F312-window-during-public-outage.md) counted any response.

**Fix.** A peer counts only if it serves, and follows this leader.

**Test.** `tests/replica/serving/test_public_probe.py`, which fails without the fix.
