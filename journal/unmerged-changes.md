# The turn rate, and changes that await the whole suite

## The first run of the target workload

One run of an early form of `scenarios/real/target.toml`, with DINOv2-large on CIFAR-100. Other work shared the 32 cores, at a load average of up to 40.

The first version came after 647 s, and 13 more in the next 693 s. That is 68 versions an hour, against a target of 600 paid people (F1492).
All 13 accepted honest turns were paid. At least three honest turns lost their lease of 3 s. Each of three validators used 2.5 to 3 cores throughout.

- Validators chose float32 for this model. The suspected cause is the test of a delta's norm against bfloat16's rounding.
- With a three-block model of the same trained size, before the [faster update](serial-arithmetic.md), a gate took 3 to 7 CPU seconds, an audit 15 to 30,
  and one steering job 335. That job blocked an audit, and the backlog stopped the chain for 100 s. The budget for all three is about 18 a turn.

## Reverted changes

The whole suite has not run on these. Each is in the history, followed by its revert, and `git cherry-pick` restores it.

| Commit | Subject |
|---|---|
| 2999381e, b372e861 | Admit only prepared devices, and start slots early only under attack |
| 80f8e7ea | Keep gates on one validator, and spread audits by gradient |
| deadacbf, ed7445c6 | Limit a catch-up's replay by bytes, not by versions (F1410) |
| adffff0c | Add a scenario of 5,000 turns on text under faults |
| f2c0b451 | Average more versions in a young chain's export |
| ec8555cc | Test a newcomer's three commands from an installed wheel |
