# F1788: a stale poll, slow auditors, and commands on busy cores (partly fixed)

**Found by** model-run readings of the journal and of deleted tests.

**A client's own duplicate, fixed.** A member sends its poll again through a follower if the leader is silent. If that attempt arrived first, the leader refused the earlier one with `stale_sequence`, which ended the whole poll.
Three in a row made the client take a new device id. That refusal is now ignored while a later attempt is in flight. `tests/client/test_overtaken_polls.py` shows it, and that a copied state directory still gets the error.

**Slow auditors, open.** Only gates are timed, and gates stay on one validator, so a validator that audits 40 times as slowly keeps its block of eight audits, until half of `gate_timeout_ms` passes or the backlog is full. Pay is then late.
Nothing was tried. Timing audits again must allow for the gradient that the first audit of a block computes. The deleted test is back in `tests/scheduling/test_slow_auditors.py`, expected to fail.

**Commands on busy cores, not reproduced.** `network init` twice stayed at 0% for 15 minutes, and two commands of the tutorial stalled, with the default number of threads on cores that other processes used.
The suspected cause is OpenMP's active waiting, which only simulations turn off. No reproduction was attempted and there is no test, since it would time the machine. `OMP_WAIT_POLICY=PASSIVE` is left to try.
