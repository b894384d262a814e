# F403: negligible versions displace a validator's history (open)

**Found by** a model-run developer, from a lead of [F291](bug-F291-majority-of-accounts.md).

**How it shows.** On two offline chains of the tests' classifier, a cheater added 256 consecutive negligible versions, without a fee. A step toward the mean of the older versions, which had been refused 12 of 12 times,
then passed 12 times and earned 84 on average. Old replays earned 19 and 24. After 48 such versions, all were still refused.

**Cause.** The copy detector holds 256 versions and the stack 48, whatever their size. The cheater needs nearly every turn for that long, as in F291.

**Tried.** The candidate was to refuse or skip versions below the audit's bound of 1% of the calibrated curvature. The attack was repeated with versions of 1 to 3%, of which the gate accepted 256 of 341. Averaging then earned 83.
A higher bound would hit honest turns: some that earn over 10 credits have 1% and 5%. Counting versions by their norm instead leaves the replay at a validator's start unbounded.

**Test.** `tests/validation/test_incentives.py::test_negligible_versions_do_not_get_averaging_paid` is expected to fail.
