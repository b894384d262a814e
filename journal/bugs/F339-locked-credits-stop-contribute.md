# F339: `contribute` asked for a voucher although its credits were only locked

**Found by** an independent, model-run test of the clients (promise K4).

**How it showed.** After the deposit rose, a device with a ticket and an unpaid turn exited.

**Cause.** The poll's `insufficient_funds` was final.

**Fix.** It keeps polling while its balance and its locked credits cover the deposit.

**Cost.** Two reads for each such poll.

**Test.** `test_contributor_waits_for_locked_credits_after_a_higher_deposit` in `tests/contributor/test_state_recovery.py`.
