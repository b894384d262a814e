# F110, open: faults waive fees that were due

**Found by** the project's runs on [separate machines](separate-machines.md), where 12 of 22 vanished or late holders paid nothing, and by reasoning.

**Cause.** A fault excuses every turn that it overlaps, because the leader cannot tell which failures it caused.

| Case | Attempt | Result |
|---|---|---|
| A dropout beside a leader change | A takeover is no disruption | The dropout paid. So did a connected holder who ran out of time after the change, in `test_overtime_costs_nothing_after_an_outage`. A new leader can lack her upload, so that is a real case. |
| An upload that delays the replicas | A gap between quorum contacts is no disruption | 100 simulated seeds showed no honest loss, but neither did they for the first attempt, so they prove little. It was not kept: a paused leader produces the same gap, and [F42](bug-F42-stop-during-outage.md) depends on it. |
| A gate timeout | None was built | An overloaded validator and a submission that is slow to check look alike. Charging needs a validator's report that blames the submission. |

Excusing only members who poll the new leader was rejected. It charges those who were cut off with the old leader, or who stopped during the outage.
Each attempt trades a missing fee for a wrong one, and an outage must cost an honest contributor nothing.

**Tests.** The three tests of `scheduling/test_fee_attribution.py` that name F110 are expected to fail.
