# F293: a closed network paid a turn with an untested challenge

**Found by** an independent, model-run attempt to break the fix of [F15](F15-free-challenge-after-close.md).

**How it showed.** After `close`, the only validator was down for the window and `gate_timeout_ms`. A backdoor with a true, timely challenge earned 12. 6b06b76 voids it.

**Cause.** The ledger settled the turn at a timeout. Without a validator, this challenge and the false one of F15 differ only in text that the ledger
cannot evaluate. So any settlement is wrong for one of them.

**Fix.** Under rules version 3, an audited turn has no timeout. It waits for its challenges as in an open network, and `network status` reports `no_validator`.
On real processes, the validator returned 45 s after the challenge. A false challenge lost its bond, and the turn was paid 100. A true one overturned the backdoor.
A supported challenge that awaits its confirmation no longer cancels the reward either. A turn without an audit is still voided.

**Rejected.** Returning the deposit at the timeout, and keeping only the reward and the bond. An overturned turn would then keep its deposit, and the award would have no source.

**Cost.** A challenge locks that turn's deposit and reward, and its own bond, until the operator starts a validator. The bond doubles with each open challenge,
and a false one is then lost.

**Tests.** `tests/ledger/test_overdue_challenges.py`; four of five fail without the fix. F15's test required the payment at the timeout, on the history of this bug. It now
requires it after the dismissal, with the loss of the bond. The random histories of `test_state_machine.py` require that closing releases everything except those turns.
