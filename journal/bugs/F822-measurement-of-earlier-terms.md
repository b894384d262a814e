# F822: a running `contribute` judged its deadline by the terms of its first measurement

**Found by** an independent, model-run test of the clients (promises T8 and O11).

**How it showed.** The operator lowered `turn_duration_ms`, or recalibrated with a larger `batch_size`. A slow device that was already running took three turns,
paid a fee for each, and exited. Started after the same change, it waited at no cost.

**Cause.** The practice turn, with its interval and its required steps, was repeated only if its old result no longer fitted. A device that had announced its weights checked nothing again.

**Fix.** Each preparation repeats the practice turn if the parameters or the recipe differ from the measured ones. The reply to a poll has `terms_revision`, so a change ends a held poll.
A called device then withdraws its weights hash and prepares again. Both reproductions now end without a fee.

**Cost.** One field in the reply, two more reads in each preparation, and one practice turn after any change, during which a called device gets no turn.
A turn that is assigned within one round trip of the change still rests on the old measurement. So does the next turn of a called device while the leader runs an earlier release.

**Test.** `tests/contributor/test_outdated_measurement.py`. All four cases fail without the fix.

**Two regressions.** The practice turn could overlap a real one ([F835](F835-practice-inside-turn.md)). CI also showed that simulated cheaters without a trainer crashed, which `tests/simulation/test_protocol_cheaters.py` covers.
