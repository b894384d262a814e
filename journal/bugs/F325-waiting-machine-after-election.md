# F325: after an election, an account's waiting machine took its turn

**Found by** an independent, model-run test of the clients (promises K6 and K7).

**How it showed.** The machine that was training got `account_in_use`, and the turn was voided.

**Cause.** A new leader knows no devices, so the first poll won.

**Fix.** For half a lease, it refuses an account's first poll if the account has a pending turn and the device knows neither a turn nor a call.

**Cost.** A process that restarts just at an election waits for that time.

**Test.** `test_new_leader_keeps_a_turn_for_the_device_that_has_it` in `tests/scheduling/test_presence.py`.
