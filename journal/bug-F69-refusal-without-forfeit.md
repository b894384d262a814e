# F69: refused poison and copies keep their deposit (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** `replay` and `sign-flip` pay 10 instead of 400.

**Cause.** 545a607 removed the forfeit for finite harm, after honest text in another language forfeited.

**Tried.**
- A limit on harm above every honest collection. Vim's tutorial in six languages did 19 to 33 times the gate's limit, on an English model of seed 72.
  Most of the poison that passes does 0.1 to 1.6 times the limit, so a safe forfeit would reach no poison that matters.
- A forfeit above a cosine of 0.95. Honest narrow turns reached 0.91 in 560, and retraining after a revert reaches 0.97 ([F62](bug-F62-undone-deltas.md)). That
  margin is too small for a deposit, and a copier can add noise.

**Next to try.** A forfeit for copies of the last few deltas, on public coordinates, which the stock client checks before it submits. It needs a new client version.

**Test.** `tests/validation/test_incentives.py::test_copy_or_poison_forfeits_its_deposit` is expected to fail.
