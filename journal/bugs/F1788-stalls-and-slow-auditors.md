# F1788: a stale poll, slow auditors, and commands on busy cores (partly fixed)

**Found by** model-run readings of the journal and of deleted tests.

**A client's own duplicate, fixed.** A member sends its poll again through a follower if the leader is silent. If that attempt arrived first, the leader refused the earlier one with `stale_sequence`, which ended the whole poll.
Three in a row made the client take a new device id. That refusal is now ignored while a later attempt is in flight. `tests/client/test_overtaken_polls.py` shows it, and that a copied state directory still gets the error.

**Slow auditors, fixed.** Only gates were timed, and gates stay on one validator, so a validator that audited 40 times as slowly kept its block of eight audits, and pay was late. Audits are now timed like gates.
Both of the last two must be slow, since the first of a block computes a gradient. With a full backlog, a slow validator still gets audits. If all audits outlast an interval, the gating validator
is tried with two of them an hour. `tests/scheduling/test_slow_auditors.py` shows it.

**Commands on busy cores, not reproduced.** `network init` twice stayed at 0% for 15 minutes, and two commands of the tutorial stalled, with the default number of threads on cores that other processes used.
The suspected cause is OpenMP's active waiting, which only simulations turn off. No reproduction was attempted and there is no test, since it would time the machine. `OMP_WAIT_POLICY=PASSIVE` is left to try.
