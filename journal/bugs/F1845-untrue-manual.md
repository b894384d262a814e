# F1845: the manual was untrue in places, and lacked steps

**Found by** a model-run comparison of the pages with each other and with their earlier versions, and an independent, model-run test of administration.

**Symptom.** `network set-recipe batch_size=16 --secret-data PATH` exited with 2, because `--explanation` is required. So did six more commands of that table. The other statements are below.

**Cause.** No test read the manual's commands. A merge of the pages had moved steps to the journal or dropped them, and later designs did not update every page.

**Test.** `tests/test_manual_commands.py` gives each command of the manual to the real parser, and reported those seven before the fix. It runs none, so it misses the checks in a command's body.
Inline code without a positional argument only has to name an existing command and options. The changelog is exempt, because it names removed commands. No test covers the prose.

**Cost.** None. In the code, only two help texts changed.

## Corrected

"Run" means with real processes, on `examples/network.toml` or a single replica with `masked-tokens`. The rest was compared with the code.

| Statement | Now | Run |
|---|---|---|
| The table's `set`, `set-recipe`, `exclude`, `readmit`, `undo`, `revert` and `close` | They have `--explanation`. | Yes |
| Every `network` command takes `--directory`. | `rehearse` does not. | |
| An overturn restores the parent. | It undoes the turn. The help of `undo` has the present condition for a restore. | |
| Exports wait for an inverse. | They fail, unless they name a version. | |
| `cancel-undo` retracts any undo. | Not that of an overturned turn, also in the help | |
| A turn settles when its window closes. | It also needs its audit. | |
| The examples of a refused turn are unused again. | Not under `epsilon`, which [spends them once](F1743-untrue-epsilon.md) | |
| A synthetic dataset has `seed` and `example_count`. | `init` refuses that. The page links to a file with all six keys. | Yes |
| nginx's `proxy_ssl_name` is `replica 0 generation 0`. | It changes with the keys, and `openssl` prints it. | The name, not nginx |
| An entry has `rules_version` 5. | It has the active version. | |

`set-recipe batch_size=16` passed with `masked-tokens`. On `examples/network.toml`, whose batch is 128, its trial turns failed as `harm`, so it exited with 1 after three minutes and asked for a lower rate.

## Steps that were missing

| Page | Step | Run |
|---|---|---|
| Recovery | After a read error, a single replica gets its log back. **The earlier step did not work:** the replica still refused to start until `log.sqlite.loss` was deleted too. | Yes, with an intact copy in place of the read error |
| Recovery | Move aside what has run since a first recovery; `--bind-host`; a reboot during `replace`; a backup never shrinks, and needs the keys | |
| Operating | Delete the old secret dataset. A validator starts without it. | Yes |
| Operating | Every warning with its remedy; `min_client_version`, `validator_metrics` and `certificate_days`; upgrade replicas first; what is final; `do not follow from its commands` | |
| Deployment | Replicas must reach their peers' public URLs; `AWS_ALLOW_HTTP`; `--check-all`, `--accept-data-loss`, and keeping the old store | |
| Contributing, challenges | The exit codes of `status`; `--max-bond` | Code 3, and the option |
| Contributing | The stop timeout, which is now the service's 120 s; two machines with one key | |
| Recipe | What `set-recipe` can change without `--secret-data` | One key |
| Privacy | `epsilon` on a running network also needs `optimizer=natural` and `epoch_limit=1`. | Yes |

## Contradictions in which the product was wrong

None of these statements was weakened for this id. The open bugs are in the README's [known issues](../../README.md#known-issues), which name an id of every expected failure.

| Statement | Fixed | Open |
|---|---|---|
| A rejected turn forfeits. Every accepted step is honest, and pay is fair. | | F69, F68, F108, F71, F1251, F1811 |
| No credit is paid out twice. | F1703 | F1135 |
| Only a proven cheat loses its deposit. | F1705 | F505 |
| Saved versions survive any minority, and a majority commits. | | F1031, F1789 |
| A window lasts its full length. | F1905 | F354 |
| No delta is paid twice. The gate refuses copies of the last 32, and of undone turns. | F1600, F1710 | F70, parts of F1709 and F1711 |
| Validators rebuild their state from the ledger. Another takes over from a slow one. | The count of refusals | F1233, F1788 |
| An outage costs nothing. | Elections | F1808 |
| An exclusion withdraws the turn, and covers copies. Private files are skipped. | F1733, F1749 | Parts of F1735, F827, U2, U20 |
| The chain advances without the archive, and replicas delete what is archived. | F1779 | F860, F812 |
| The newest log wins. | | F203 |
| Reads continue without commits. | | F1780 |
| A corrupt file needs no action. | A changed frozen file | Part of F1151 |
| `ledger verify` checks rules and balances. | F1902 | F1721 |
| `init` passes honest turns through the gate. | F1765 | |
| `set-recipe` refuses a rate that raises the loss by a quarter. | | Without `--secret-data`, it trains no turn (F1491). |

Two contradictions with the brief are the design, which the manual describes correctly: several members train at once and rebase, and archived versions exist only in the two stores.
