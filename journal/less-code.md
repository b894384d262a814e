# Less code

## The problem, and the result

Release 0.3.0 had 63,479 lines of source, after growing by a quarter in one release. The aim for 0.4.0 was to end no larger, with all new features.
**It is missed by 8,351 lines.** The clean-up below removed 136 lines, and its new packages, modules and longer names added 118 again.

These are the lines of `src/**/*.py`, blank ones included. `cli` includes the two top-level files. Other work continued between the last two counts.

| Package | 0.3.0 (2ed6c393) | Before the clean-up (63d6598a) | After (3450deb7) | Since 0.3.0 |
|---|---|---|---|---|
| `tasks` | 7,346 | 11,593 | 11,639 | +4,293 |
| `cli` | 3,864 | 4,806 | 4,824 | +960 |
| `simulation` | 10,507 | 11,410 | 11,459 | +952 |
| `contributor` | 4,121 | 5,000 | 5,046 | +925 |
| `protocol` | 3,138 | 3,542 | 3,551 | +413 |
| `client` | 3,822 | 4,195 | 4,218 | +396 |
| `operator` | 6,202 | 6,483 | 6,571 | +369 |
| `validator` | 1,785 | 2,003 | 2,105 | +320 |
| `weights` | 1,246 | 1,526 | 1,526 | +280 |
| `ledger` | 2,882 | 3,059 | 3,065 | +183 |
| `consensus` | 2,892 | 3,019 | 3,019 | +127 |
| `storage` | 887 | 920 | 920 | +33 |
| `scheduling` | 1,451 | 1,465 | 1,463 | +12 |
| `format1` | 1,102 | 1,102 | 1,102 | +0 |
| `replica` | 9,586 | 9,250 | 9,273 | -313 |
| `validation` | 2,648 | 1,936 | 2,049 | -599 |
| Total | 63,479 | 71,309 | 71,830 | +8,351 |

The large deletions had come with the new turn and gate: [fees for time](slots.md), [the racing against changes in `DATA`](contributor-under-slots.md#changes-in-data),
[reconstructed payouts](payout-export.md), [the rules 2 and 3](retired-rules.md) and the old gate's calibration. They show only in `replica` and `validation`.
Elsewhere new features outweigh them. `chat`, `speech` and what they share with pretrained photo models have 2,600 lines, and the service and the review page 1,150.

## How I searched

| Method | Found |
|---|---|
| vulture, at 60% confidence | About 65 names. One was dead, and a few served only tests or benchmarks. The rest are callbacks of libraries, stored fields, and members that pinned tasks import. |
| Attribute references, resolved with mypy's types, so that a common name hides nothing | One more dead property |
| Optional parameters that no call in the source passes | Two worth deleting. The others are test seams. |
| A clone detector, with runs of 6 lines | 146 pairs, of which 132 agree only in shape. The 45 largest are field lists, options and constructors. |
| Reading all of `operator` and `cli`, nearly all of `simulation`, and `tasks/training` and `tasks/compute`: about 25,000 lines | About 70 lines |

`replica`, `ledger`, `scheduling` and most of `client`, `contributor` and the built-in tasks were searched only with the tools. Coverage was not measured.
At that yield, reading the rest would give about 130 lines.

## What went

| Deleted | Why |
|---|---|
| `ModelRunner.train_turn`, with its schedule and result type | A second training loop, which only tests called |
| The report's `performance.handoffs` | `throughput.serial_path_s` divides the same time into the same phases. |
| The operator's search of the whole ledger for a cold start | It served only replicas that still run 0.2.0. |
| `whiten_delta`, `KeptTurn.step_count`, `selects_backend`, a snapshot's `destination` | Unused |

**A wrong guess.** I also deleted the retry of a failed load and the submission after a failed last step, 82 lines, taking both for guards against the fee.
Their bug reports say otherwise. Without the first, a half-written file ends an unattended run ([F962](bugs/F962-partly-written-file.md)). Without the second, a stop signal
discards a trained turn of a task with child processes ([F834](bugs/F834-group-signal-hangs-pool.md)). Both are restored.

## What stayed

| Candidate | Lines | Why it stayed |
|---|---|---|
| `simulation` | 11,459 | `demo` needs it, and it has the checker. A second distribution would move lines, and remove none. |
| `format1` | 1,102 | That format stored only commands, so its ledgers cannot be read without its rules. |
| The replica's workers | 750 | They leave the main process time for consensus ([serving-workers.md](serving-workers.md)). The read target was not measured with a mirror instead. |
| Challenges with evidence; `network rehearse` | 445; 420 | Documented features. The benchmarks also use the rehearsal's offline chain. |
| The routers of polls and uploads | 180 | A slow path costs no fee now, but still a lease or a slot. |
| Protected pool workers, the output watchdog | 140 | Without them, a stopped command can hang. |
| Stamps of the files in `DATA` | 90 | They keep a deleted file out of the next turn, which is a matter of privacy. |
| Lost versions in the validator, the minimum turn | 160 | Recovery, and a refusal of parameters under which no turn can start |
| Refusing outdated clients, and the rolling upgrade | Not counted | The changelog promises both to networks of 0.3.0. |

All of these but `simulation` are 3,300 lines, so even deleting them would not reach the aim. That needs a decision to drop features.

## Packages

`tasks` had 49 flat modules and `operator` 32. `tasks` now has `training`, `compute`, `models`, `data` and `custom`. `operator` has `configuration`, `genesis`,
`rehearsals`, `secret_data`, `stores`, `recovery`, `payments` and `monitoring`. Backups, replacements and the contributor's session were split by job.

`task.py`, `registry.py`, `classification.py` and the built-in tasks keep their paths. A network pins its task file by hash, so nobody can edit that file's imports.

No module is in an import cycle, which `tests/test_import_cycles.py` checks. import-linter's stricter `acyclic_siblings` was tried, and fails: it also counts
two packages that import each other's leaves, and would need 32 dependencies removed in `operator`, `replica`, `simulation` and `tasks`.

The three largest files stay whole. `consensus/node.py` and `ledger/state.py` are each one state machine, and `format1/rules.py` is frozen.

## Names

| Was | Is |
|---|---|
| `Checkpoint`, `Suspicion`, the client's `Call`, the contributor's `Follower` | `LedgerPosition`, `UnconfirmedFinding`, `ApiCall`, `HeadTracker` |
| `advance`, in four classes | `advance_time`, `propose_entries`, `plan_handover`, `record_entries` |
| `judge_evidence`, `_exchange`, `_execute`, `_read` | `evaluate_challenge_evidence`, `_send_http_request`, `_execute_call`, `_read_json` |
| `accomplice`, `bystander`, `stranger` in tests | `colluder`, `non_holder`, `other_account` |

The words "checkpoint", "suspicion", "call" and "refused" remain in stored fields, headers, parameters and file names, and in the code that is named after those.
