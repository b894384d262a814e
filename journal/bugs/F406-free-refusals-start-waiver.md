# F406: free refusals start the waiver of fees (ended with the fees)

**Found by** an independent, model-run attempt to break the fix of [F71](F71-honest-refusals.md).

**How it shows.** A cheater aims at a finding near its limit, which is free. With 32 such refusals in 128 verdicts, the network reports `gate_refusals`, and replays and noise pay no fee either. They are still refused, and earn nothing.

**Cause.** Those refusals count toward the waiver, as they did while they cost a fee.

**Fix.** They no longer count toward the waiver after 12 consecutive refusals ([F452](F281-gate-charges-honest-turns.md)). In the count of 32, a free refusal counts only if neither it nor the judged turn is a copy.
The limit on copies follows the submissions, so a wrong calibration does not explain them. Thirty-two refusals that cost a fee still waive every reason.

**Measured.** Each candidate was applied to the verdicts of 16 offline chains of 256 honest turns of the tests' classifier. Ten had unsuitable data, and six had limits on harm of 0.07 to 0.3 times the calibrated ones.

| A free refusal counts | Honest turns charged |
|---|---|
| Always, as before | 80 |
| **Unless it or the turn is a copy** | 80 |
| Only for its own reason code, and not for copies | 91 |
| Never | 142 |

**Still open.** After 32 free refusals for harm or a lack of benefit, noise and poison are free, and the report needs no fee. The last row would close that, and fine honest contributors for it. The third would not, because a cheater chooses the reason.

**Tests.** `tests/validator/test_following.py::test_free_refusals_do_not_waive_the_fee_of_a_replay` and `tests/validator/test_waived_cheats.py` fail without the fix. One case of the latter is expected to fail.

**Under rules 4** no fee exists, so the waiver and those tests are deleted. Three accounts can still cause the report `gate_refusals`. It moves no credits, and its remedy names `network exclude`.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_free_refusals_do_not_waive_the_fee_of_a_replay`, `test_waived_cheats.py`.
