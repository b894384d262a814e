# F110, open: faults waive fees that were due

**Found by** the project's runs on [separate machines](../separate-machines.md), where 12 of 22 vanished or late holders paid nothing, and by reasoning.

**Cause.** A fault excuses every turn that it overlaps, because the leader cannot tell which failures it caused.

| Case | Attempt | Result |
|---|---|---|
| A dropout beside a leader change | A takeover is no disruption | The dropout paid. So did a connected holder who ran out of time after the change, in `test_overtime_costs_nothing_after_an_outage`. A new leader can lack her upload, so that is a real case. |
| An upload that delays the replicas | A gap between quorum contacts is no disruption | 100 simulated seeds showed no honest loss, but neither did they for the first attempt, so they prove little. It was not kept: a paused leader produces the same gap, and [F42](F42-stop-during-outage.md) depends on it. |
| A gate timeout | It pays if a validator has polled at least once a second throughout, and nothing else disrupted the turn | The open test passed. Honest turns paid in 5 of 120 simulated seeds from 5,000, because an overloaded validator polls too. |

Excusing only members who poll the new leader was rejected. It charges those who were cut off with the old leader, or who stopped during the outage.
Each attempt trades a missing fee for a wrong one, and an outage must cost an honest contributor nothing.

**Why no rule can fix them in general.** Each case has an honest history with the same inputs at every replica and validator:

| Case | The honest history |
|---|---|
| Leader change | Her link fails for less than a lease, which is allowed. When it returns, the leader is dead. Her requests are lost, and she stops during the outage. |
| Upload | The leader pauses for the same time during the same upload. Her chunks in flight are lost, and her slow link cannot repeat them before the deadline. |
| Gate timeout | She submits the same weights. A gate reads more examples for a result near its limit, which honest turns also have. A validator's report could blame the submission, but not its author. |

That leaves a submission that is far more expensive to check than any honest one, or that makes the gate raise an exception. A search on the tiny image task found none.
It ran the decoder, `check_submission` and `find_uphill_delta` offline, on one thread of a busy machine. The default timeout is at least 60 s.

| Submissions | Exceptions | Highest processor time |
|---|---|---|
| 20 honest turns | 0 | 0.04 s |
| 29 strategies | 0 | 0.11 s |
| 180 with one tensor shifted by 2^-55 to 10^17 | 0 | 0.07 s |
| One with 16 segments | 0 | 0.05 s |
| 6,000 honest segments with one to three random bytes | 0 | 0.35 s |

A custom model whose time depends on its weights was not covered.

**Tests.** The three tests of `scheduling/test_fee_attribution.py` that name F110 are expected to fail.

**Removed tests.** Commit de4025df ("Test slots and admission, and model stallers under them") removed `test_overtime_costs_nothing_after_an_outage`.
Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed `test_fee_attribution.py`.
