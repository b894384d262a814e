# F1803: a cheater raised the bond almost for free

**Found by** an independent, model-run test of a turn's life.

**Symptom.** A cheater challenged one of its two backdoors with the true trigger, and queued eight more challenges behind that one. The bond was
51,200 until the other backdoor was paid. It lost 186 credits.

**Cause.** The bond doubled with every open challenge in the network, and an overturn returns the bonds that were never tested.

**Fix.** Under rules 5, the bond doubles with each challenge of the same turn, and once for each other turn that has any. The first challenge of a
turn is always tested, so each doubling risks a bond or a deposit.

**Rejected.** Counting only the same turn's challenges would let the backlog grow in proportion to the open turns, instead of with the logarithm of
the credits.

**Cost.** It needs rules 5. The backlog's bound becomes the square of that logarithm.

**Test.** `tests/ledger/test_challenge_bonds.py`.
