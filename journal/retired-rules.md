# Retired rules, and the upgrade to rules 4

**Problem.** Rules 4 delete holders, deadlines and fees. Ledgers of 0.2.0 and 0.3.0 are full of them, and replicas and
`ledger verify` decided every stored entry again. Those ledgers must open whole, and running networks must lose no credit.

## Keep the old deciders?

| Option | Code | `ledger verify` on old entries |
|---|---|---|
| Branch on `rules_version` | Keeps all fee code. 0.3.0 had 1,289 lines of rules, and rules 4 alone have 1,001. | Everything |
| A frozen copy, as for format 1 | Not built. That package has 1,102 lines. | Everything |
| **Apply the stored events** | One branch in `Ledger.apply_entry` | Hashes, signatures and invariants |

**The cost to `ledger verify`.** `tests/releases/test_forged_entries.py` appends entries with valid hashes and a replica's signature to a
ledger of 0.3.0. Verification refuses a payment 1 ms before the window's end, one before the audit, one during a challenge, one for a turn
that was not accepted, and a second one. It **accepts a bare transfer** of a turn's reserve to its author, without the closing event. A rule for
that account would not help, because the forger could use the reward pool instead. Closing every such path means deciding the entry again.

The old release still can. In all seven runs that tried it, its `ledger verify` read the upgraded export up to the upgrade entry, and stopped there.

A wrong guess: replay would be much faster. For 1,102 entries of 0.3.0, timed alternately, deciding took 0.45, 0.42 and 0.44 CPU s,
and replay 0.39, 0.43 and 0.37.

## Who starts the upgrade?

| Option | Result |
|---|---|
| The operator runs `network activate-rules`, as before | A leader without the old deciders can do nothing until then, so the network is down until a person acts. Not built. |
| The first upgraded leader, at once | Old replicas exit at the entry. If they are the majority, nothing commits, and a downgrade is no longer possible. Not built. |
| **The leader, once a majority runs this release** | No command. Meanwhile, ledger time stands still, because nobody can open a challenge. |

The price: the upgrade can become final at the second of three machines. `network activate-rules` remains for later versions, and
exits with 0 on an upgraded network.

## Live upgrades

    python -m benchmarks.release_upgrade COMMIT DIRECTORY [--leader-position N] [--pause]

Three replicas, two validators and three `contribute` processes of the old release run on one loaded machine, with a window of 30 s.
Each row is one run, in order. Every run kept the old events, verified, and paid a turn that was assigned under rules 4.

| From | Method | Open at the upgrade: training, submitted, accepted | Credits lost | Running clients told to upgrade |
|---|---|---|---|---|
| 0.2.0 | Full stop | 3, 0, 6 | 0 | 3 of 3 |
| 0.3.0 | Rolling, leader last | 2, 1, 25 | 0 | 3 of 3 |
| 0.3.0 | Rolling, leader second | 3, 0, 16 | 0 | 3 of 3 |
| 0.1.0 | Full stop | 0, 1, 4 | 0 | 3 of 3 |
| 0.2.0 | Rolling, leader first | 3, 0, 15 | 0 | 3 of 3 |
| 0.3.0 | Full stop | 3, 0, 7 | 0 | **2 of 3** (F1124) |
| 0.3.0 | Paused, rolling, leader second | 0, 0, 0 | 0 | 3 of 3 |
| 0.3.0 | Full stop, after all fixes | 2, 0, 6 | 0 | 3 of 3 |
| 0.3.0 | Rolling, leader first, after all fixes | 3, 0, 10 | 0 | 3 of 3 |

If an upgraded replica leads once two are upgraded, as in three of the five rolling runs, the third replica exits at the upgrade entry. The earlier step "wait until `network status` exits with 0"
would then never end, so the changelog says to continue.

## Bugs

Their tests are in `tests/releases/test_turn_states.py`, unless another is named.

| Bug | How it showed | Fix |
|---|---|---|
| F1120 | A stored ledger of 0.1.0 did not open (`test_stored_data.py`). That release closed inconclusive submissions as abandoned, which the transition table lacked. | One more row |
| F1121 | An old `check` retried for 30 s, and then reported a missing JSON field. It reads `min_client_version` first, which was still 1. | The upgrade and new networks record 3. |
| F1122 | Found by reading: the dashboard's overview had every deferred turn (`tests/dashboard/test_overview_size.py`). | It has the newest 8. |
| F1123 | Under an old leader, an upgraded follower answered an old member's poll with the final request to upgrade. That member exits, and the old leader charges an expired lease. Three rolling runs missed it. One poll to that follower showed it. | Until the upgrade entry, the refusal is temporary. |
| F1124 | An old member that was uploading exited with ``missing required field `parent_version` ``, because only polls have a client version. | An upload or submission without a parent gets the request to upgrade. |

**Not fixed.** The old `status` and `statement` fail with `Object missing required field`. They do not read `min_client_version` first, and
reads carry no client version, so only keeping the deleted fields would help. An old specification gets ``Unknown key `parameters.expiry_fee` ``.
