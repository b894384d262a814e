# F262: old or disguised undone deltas can be paid again (open)

**Found by** testing the fix of [F62](bug-F62-undone-deltas.md).

**How it shows.** A copy of an undone delta passes both tests once 288 versions have followed its parent, or if 1,024 undone versions are nearer
to the lineage. Offline, 10 of 48 sums with added noise passed too. What such turns earn on a real network was not measured.

**Cause.** A validator's memory and its replay at a start are bounded, and the tests are statistical.

**Why it is open.** Keeping every undone delta makes each start and each gate grow with the network's history. A stricter limit would take the pay of more honest turns.

**Test.** `tests/validator/test_following.py::test_old_undone_delta_is_not_paid`, which is expected to fail.
