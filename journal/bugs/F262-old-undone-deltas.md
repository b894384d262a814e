# F262: old or disguised undone deltas could be paid again

**Found by** testing the fix of [F62](F62-undone-deltas.md).

**How it shows.** A copy of an undone delta passes both tests once 288 versions have followed its parent, or if 1,024 undone versions are nearer
to the lineage. Offline, 10 of 48 sums with added noise passed too.
On the tiny synthetic classifier, with seeds 5 and 6, 12 undone deltas earned 16 and 11 each when fresh, without the tests. After 288 versions they earned 0, and
halved 9.6 and 0.3, where honest turns earned 47 and 25. On the tests' classifier they earned 4 to 9. That is about what [deltas without any examples](F70-paid-without-new-examples.md) earn.

**Cause.** A validator's memory and its replay at a start are bounded, and the tests are statistical.

**Tried: the nearest 1,024 undone versions of any age.** The prototype refused the old copy. On a random walk of 1,038 versions with 12 reverts of 20, a start read 540 versions
instead of 288, and the tests for copies took 2.7 times as long. It was not kept, because that cost never ends, and any account can raise it with a self-challenge for 200 credits.
Each old revert needs its own snapshot, rebuilt from up to 128 versions, and often from the archive. A validator's start would then wait for the archive for ever after, and with one validator so would the chain.
The bound of 1,024 and the noisy sums would remain. A stricter limit would take the pay of more honest turns.

**Tried: a sketch of each delta in the ledger,** which needs no replay. In a simulation with 1,024 random undone deltas, 256 signs of random projections found every copy and every sum of 4, but 37 of 100 sums of 12, and 7 of 100 sums of 32.
A cheater chooses the sum, so the new field was not added.

**Fix.** Each validator keeps [a sketch of every delta](../pay-score.md#the-history-of-deltas) on its disk, and a score omits the slope along undone deltas. Noise therefore
hides nothing. Only audits wait for a replay.

**Test.** `tests/validator/test_audits.py`.
