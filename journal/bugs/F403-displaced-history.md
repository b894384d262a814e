# F403: negligible versions displace a validator's history (open)

**Found by** a model-run developer, from a lead of [F291](F291-majority-of-accounts.md).

**How it shows.** On two offline chains of the tests' classifier, a cheater added 256 consecutive negligible versions, without a fee. A step toward the mean of the older versions, which had been refused 12 of 12 times,
then passed 12 times and earned 84 on average. Old replays earned 19 and 24. After 48 such versions, all were still refused.

**Cause.** The copy detector holds 256 versions and the stack 48, whatever their size. The cheater needs nearly every turn for that long, as in F291.

**Tried.** The candidate was to refuse or skip versions below the audit's bound of 1% of the calibrated curvature. The attack was repeated with versions of 1 to 3%, of which the gate accepted 256 of 341. Averaging then earned 83.
A higher bound would hit honest turns: some that earn over 10 credits have 1% and 5%. Counting versions by their norm instead leaves the replay at a validator's start unbounded.

**Tried: older snapshots.** A prototype also compared a delta with the way back to every 128th version, however old. On three chains of 140 to 250 honest turns, averaging had cosines of 0.48 to 0.80, and honest turns up to 0.33 to 0.48.
No limit separates them on all three, and a validator's start would need the archive. Only the first step was paid there, 0 to 100 credits. With its 260 negligible turns, the attack earned 0.0 to 1.2 a turn, where honest turns earned 2.7 to 15.

**Test.** `tests/validation/test_incentives.py::test_negligible_versions_do_not_get_averaging_paid` is expected to fail.
