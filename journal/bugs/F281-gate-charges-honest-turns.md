# F281: a running network charged every honest turn, and nothing noticed

**Found by** an independent, model-run test of a custom 100-class task.

**Symptom.** With plain SGD, the task's own training loss and very skewed collections, 655 of 655 honest turns were charged, and
`simulate` exited with 0. From a trained checkpoint, about a third were. A reproduction used an MLP on 100 Gaussian classes, SGD at 0.02,
label smoothing and `group_concentration = 0.03`. Commit 6b06b76 charged 151 of 190 turns, and exited with 0.

**Cause.** The calibration's collections are less skewed than these, and nothing watched the rate of refusals.

**Fix.** `ledger/rules/refusal_rates.py` waives the minimum fee after 12 consecutive refusals, or 32 of 128, from three or more
accounts. The status reports `gate_refusals`. `simulate` fails if over a quarter of the honest submissions were refused.
With the same version 0, the gate refused 190 of 190 turns, 11 paid a fee, `network status` reported the stall, and `simulate`
exited with 1. From a trained checkpoint with a concentration of 0.0005, it refused 82 of 190, 31 paid, and the exit code was 1.
With 0.006, it refused 12 of 190, which is below both thresholds, so all 12 paid.

Cheaters cannot stop the chain with it, because assignment continues. Only three consecutive refusals of an account count or are
waived. So a waiver takes 11 fees and every submission in a row, from four accounts, and the next accepted turn ends it. Or it takes
31 fees and a quarter of all submissions, and lasts only while they supply new accounts or turns that pass. Each waived refusal saves the minimum fee.

**Rejected.**

- Pausing the network, as the first release did. A few fees would stop it for everyone.
- Refunding the earlier fees, which would make the trigger free.
- Waiving the fee of a turn with a significant slope. In the stuck runs, sampled honest turns had only -1 to 3 standard errors.

**Cost.** The waiver needs rules version 3. The first 11 to 31 refusals still pay, and so does a lower rate of refusals, or a withdrawal after
a failed self-check. The gate still refuses these turns. Each status reads up to 512 turns.

**Test.** `tests/ledger/test_refusal_rates.py` and `tests/simulation/test_exit_code.py`.

## Found in the fix

An independent, model-run attempt to break it showed that contributors who started again paid again, and that the report disappeared. Their uncounted refusals filled the window like acceptances.
After 12 counted refusals without an acceptance, every refusal is now waived until a turn passes. The report counts all consecutive refusals. The cost: four accounts that are alone in a network
get free refusals after 11 fees, for up to 512 turns. The test of a repeater therefore has an accepted turn before it. `test_waiver_and_stall_outlast_retries_until_a_turn_passes` fails without the change.

## Two or three accounts

They never reached 12 counted refusals, and paid for ever. The limit of three per account protected little: with a fourth account, cheaters had the
same waiver for the same 11 fees. Consecutive refusals now count up to 6 per account, so two accounts suffice, at that price. One acceptance still ends the waiver.
`test_three_accounts_that_are_always_refused_stop_paying` and `test_waiver_has_the_same_price_for_any_number_of_accounts` fail without the change.

`test_cheaters_keep_paying` had three accounts alone with the same history, and the opposite assertion. It now has one account alone, which is a weaker test: three cheaters alone no longer pay for ever. Two new tests require
that three cheaters pay every fee while any turn passes, and that a stranger's refusals give one cheater no waiver.

**Cost.** Two cheaters that are alone in a network get free refusals after 11 fees, now without the limit of 512 turns.

**Impossible for one account.** A sole contributor whom the gate always refuses sends what a sole cheater sends, and no contributor may claim an excuse alone.
The stock client stops after three losses.

## F452: free refusals started the waiver

Refusals near a limit are free, and counted like others. In an independent, model-run attempt (`free_refusals_start_waiver`), two accounts started the waiver for 20 credits with scaled-down gradient ascent.
The 12 consecutive refusals must now be conclusive, so they cost 11 fees again. `test_consecutive_refusals_start_a_waiver_only_after_eleven_fees` fails without that.
They still count toward 32 of 128, which takes 11 accounts unless their turns also pass. Otherwise a network whose honest refusals are mostly near a limit would pay for the others for ever.

**Removed tests.** Commit dc317415 ("Test slots' rules, deferrals and the transition table in the ledger") removed
`test_waiver_and_stall_outlast_retries_until_a_turn_passes`, `test_three_accounts_that_are_always_refused_stop_paying`,
`test_waiver_has_the_same_price_for_any_number_of_accounts`, `test_cheaters_keep_paying`,
`test_consecutive_refusals_start_a_waiver_only_after_eleven_fees`.
