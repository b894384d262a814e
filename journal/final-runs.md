# The long tests after the redesign

Each row is a first result, from a fixed copy of the commit. All ran on one shared machine with 32 virtual cores, at a load average of 40 to 80. Misses are in bold.
[Earlier runs](earlier-runs.md) are of older code. No run showed a loss of data or a violation of the five promises.

## On the last code

After 27dfb9f4, the source changed only in the score of Muon's turns, the simulation's harness and one message.

| Test | Commit | Cores | Result |
|---|---|---|---|
| `scenarios/faults.toml` | 9f156511 | 7, partly shared | No violation in 1,010 faults and 800 accepted turns, in 30 minutes. None of 852 honest turns lost a credit. |
| [Promise check](promise-check.md#with-a-pretrained-model-links-and-power-losses) with `--photos` (CIFAR-100), `--power-loss`, `--seconds 150` and seed 1606 | 27dfb9f4 | 5, then 9 | No violation before or after the restore, and all required coverage, in 45 minutes. **It needed one intervention** (below). |
| Deterministic simulator, from seed 112000000 | 9f156511 | Spare time | No failure in 17,750 seeds, nor in 1,000 more at bb5b99fd. **The aim was 100,000,** which takes 650 core-minutes. |
| The promise check on the synthetic model, with its mutations | | | **Not run** on this code |

The promise check recorded 583,174 exchanges. Before the restore, it had 668 accepted turns, 7 inverses, 7 reverts and 42 races: 3 across a leader change, 4 with a revert and 5 with an undo.
Nodes lost their unsynced writes 71 times. Without faults, the chain had 0.4 to 0.7 versions a second. The gate refused 234 of the 875 turns of the stock contributors at no cost,
nearly all as `no_benefit`. Their collections overlap and a turn has about 100 photos, so that share says little about other networks.

**The intervention.** The check waited for the replicas to delete every archived blob, but they rightly keep the frozen ones. Before that phase timed out, the two frozen blobs were moved away by hand for 1.5 s,
on one replica at a time. No other archived blob remained. The check now exempts them, and no whole run has used that correction.

| Fault of the leader in `faults.toml` | Count | Commit delay p50 | p95 (target: 3 s) | Honest turns that survived |
|---|---|---|---|---|
| Kill | 11 | 1.05 s | **5.10 s** | **18 of 22** |
| Pause | 13 | 1.06 s | 2.20 s | **9 of 13** |
| Partition | 12 | 1.56 s | **6.31 s** | **22 of 28** |

Other faults overlapped these, and no majority ran for 153 s in all. The gate accepted **18 of 19** `noise` turns, which earned 30 credits together. It had accepted 8 of 19 at c75af33e (F68). The cause of the rise was not examined.

`make test` on two cores, in a fresh clone of e4fd3cd1, took 29 minutes and **failed** three of 4,507 tests. Two expected a message that this commit had reworded.
In `test_cut_off_follower.py`, the scripted contributor ended on an overtaken poll, which the real client repeats. It now repeats it once, and a second reader found the test as strict.
At that commit, a reader who had not seen the code ran `make demo`, the demo from a wheel and from a git URL, and the tutorial to a paid turn and an export.
The tutorial's install lacked the constraints file, a port was in use, and two commands with default threads stalled on shared cores. The tutorial now covers all three.

## After the fixes of 0.5.0

`scenarios/real/fine-tuning.toml` without its reference ran once on each commit, with seed 7, on a busy machine.

| Commit | Accepted turns | Mean level | Turns that earned anything | Credits |
|---|---|---|---|---|
| b5408f5b | 199 | 1.50 | 61 | 807 |
| dcd8c839 | 200 | 1.44 | 18 | 158 |
| ebb1e478, with [F71](bugs/F71-honest-refusals.md)'s fix | 207 honest | Not comparable | 178 | 3,670 |

The third run broke no promise, and raised the accuracy from 0.634 to 0.771, with 1,240 people paid an hour. Of 220 honest turns, one was refused, and **12 missed their slots** (F1541). Two of 26 cheating turns were accepted, and earned nothing.
The second run refused no honest turn, broke no promise, and raised the accuracy from 0.638 to 0.767. The first two suspended pay within 25 versions, although `init` predicted 146 to 341.
In the first, one turn of level 9 ended the suspension for about 60 versions. Two runs cannot tell that from chance, so the cost of [F1710](bugs/F1710-product-with-the-metric.md) on this workload is not established.

The deterministic simulator had no failure in 20,000 seeds from 190000000, at 4dc13dc8. [The promise check](promise-check.md#the-harmful-member-reaches-the-gate-again) failed there.

The 106 reproductions of the bugs of b5408f5b ran once at 52281eca. Two that need the hub ran at cf26dc28 instead.

| Count | Result |
|---|---|
| 98 | Passed |
| 1 | **Showed F1785's stalled mirror,** which was fixed again, and then passed. |
| 1 | **Shows the open F1780.** |
| 5 | Did not reach their case, because a fix removes its precondition: those of F1761, F1766, F1709, F1776 and F1840. A replacement of each passes. |
| 1 | Did not run, because that environment lacked timm. |

The promise check with seed 2101, at 48f36b1f, **ended without a verdict** by a defect of its own. Its edit for the next release used a variable that a fix had removed, so the leader failed at the first audit under those rules.
The edit is corrected.

| Later run | Commit | Result |
|---|---|---|
| The 106 reproductions, without controls | b4d82559 | 99 passed, and none showed its bug. Seven did not reach their case: the five above, F1801's because pay is no longer suspended that early, and the one that needs timm. |
| Promise check, seed 2102 | 922eb0e7 | **Failed:** the gate accepted 3 stale gradient ascents (F68). No other check failed, and every mutation was detected. |
| With `--photos` (CIFAR-10) and `--power-loss`, seed 3001, twice | 5c233f3a | **No verdict.** A disk image returned EIO after its remount, probably because another mount namespace held it. In a namespace of its own, fast cores used up the collections, which now repeat. |
| The same, seed 3002, in 50 minutes without an intervention | 8ca13a6b | **Failed** on one download, which a bit flip overtook ([F2175](bugs/F2175-download-has-later-damage.md)). No other violation in 710,634 exchanges, 72 power losses and the restore, with all required coverage. |
| `scenarios/faults.toml`, seed 3003, on 9 shared cores | c1a4133e | No violation in 1,010 faults and 800 accepted turns. None of 867 honest turns lost a credit, and 28 were refused. The gate accepted 2 of 19 `noise` turns. At p95, a commit followed a kill of the leader after 1.5 s, a pause after **3.9 s**, and a partition after **3.2 s**. |
| Promise check, seed 3004 | a0596bfb | **Failed:** the gate accepted 5 harmful turns, and 2 of them earned 1 credit each (F68). No other check failed, and every mutation was detected. |
| `scenarios/real/fine-tuning.toml`, seed 7 | 1a03bedf | No violation. The accuracy rose from 0.634 to 0.775, 192 of 219 accepted honest turns earned something, and 1 of 220 was refused. |
| The 106 reproductions, without controls | a0596bfb | 100 passed, and none showed its bug. Six did not reach their case: the five above, and the one that needs timm. |

The five replacements were lost, and written again. Each shows its bug at b5408f5b, and passes with and without its control at 1a03bedf.

| Bug | Why the original stops | The replacement |
|---|---|---|
| F1761 | Steering keeps the factor at 2. | Starts the stock clients after 48 versions at the latest, and requires a new version. |
| F1766 | The gate refuses the harmful version. | Causes the refusals with random labels. An exit of a client before the next version is the bug. |
| F1709 | The gate refuses another account's copies. | Has their authors submit them again. |
| F1776 | The padded requests are refused. | Shrinks the padding until they are accepted. |
| F1840 | Offline, `init` requires the cache's list of files. | Writes that list. |

### The last runs of 0.5.0

They overlapped the last fixes, at a load average of 25 to 70 on 32 cores. After d17c1acf, the source changed in payouts (F2233's fix was undone), exclusions, a single replica's salvage,
the record of used examples, `init` under `epsilon`, the sampling key and messages. After 07066407, only a test and documents changed.

| Test | Commit | First result |
|---|---|---|
| The 106 reproductions, five of them replaced | d17c1acf | 105 passed, and none showed its bug. The one with timm ran at 40f31b5c. **`fairness/rotation_does_not_resume_pay` did not reach its case,** nor with 200 turns instead of 40, because pay is no longer suspended. The two other scripts of F1801 reach it, and pass. |
| Their controls | d17c1acf | 105 passed. **One timed out** while its network started, and passed at 07066407. |
| The record of clients' requests, seeds 4211 to 4213 | 40f31b5c | No violation in 40,256 attempts and 67 faults. Its checker was adapted to the pay, the bond, a refusal's code and the payout format of this release. Unchanged, it reports three of those. |
| Promise check, seed 4202 | 07066407 | **Failed:** the gate accepted 4 harmful turns, and one earned 1 credit (F68). No other check failed, and every mutation was detected. |
| With `--photos` (CIFAR-10) and `--power-loss`, seed 4201, in 39 minutes without an intervention | d17c1acf | No violation in 540,361 exchanges, 72 power losses and the restore. |
| `scenarios/faults.toml`, seed 4203, on 10 shared cores | 40f31b5c | No violation in 1,010 faults and 800 accepted turns. None of 887 honest turns lost a credit, and 34 were refused. The gate accepted 5 of 19 `noise` turns. **The commit delays at p95 were 5.7 s after a pause and 8.2 s after a partition,** twice those at c1a4133e. The load is the likely cause, which no run checked. |
| Deterministic simulator, 20,000 seeds from 240000000 | d17c1acf | No failure |
| `scenarios/real/fine-tuning.toml`, seed 7, on 18 cores | 07066407 | No violation. The accuracy rose from 0.639 to 0.806, 191 of 217 accepted honest turns earned something, 3 of 220 were refused, and no cheat was accepted. It paid 1,860 people an hour, on more cores than the earlier runs. |
| `make demo` in a fresh clone, and a demo of 8 turns from a wheel and from a git URL | 3af454df | Passed |
| `make test` on two shared cores, in 42 minutes | d93d8b4f | **One of 6,488 tests failed.** Its scripted crash followed a receipt, which a poll can cancel. Forcing that order reproduced the hang, and the test now crashes in both. |
| CI | 9ebe311f | **One test failed:** the gate refused the honest turn after an overturn as `no_benefit`, near its limit (F71). That test's weights differ in each run, and it passed six repetitions. A version that allowed one such refusal was undone, because a second reader found that it would miss a gate with stale state after an undo. So `test_trigger_overturns_a_backdoor_and_the_chain_continues` can fail again until its weights are deterministic. |

### Independent, model-run tests

| Test | Commit | Result |
|---|---|---|
| Ten records of clients' requests, with about 151,000 attempts and 219 faults, three upgrades and four disaster recoveries | 21e9e3c1 | No lost entry, fork or repeated payment. [F1921](bugs/F1921-inverse-makes-every-turn-a-copy.md). Four flags of a short window came from stalls of the recorder. |
| 132 undos and overturns under load, in those records | 21e9e3c1 | **Only one became a restore.** Its loss was 1.94, against 2.05 for the inverse. Seven restores in the upgrades were better than their inverses too. |
| Upgrades from 0.2.0, 0.3.0 and 0.4.0, all at once and one machine at a time | 32ba70ca | All six ended with rules 5, paid turns, the expected balances and a valid ledger. From 0.4.0, the chain kept committing with open turns, challenges and undos. |
| The tutorial with dinov2-small on CIFAR-10, for 10 turns | e86d33f1 | Published: a loss of 0.344 and 91%. The export, scored outside: 0.3440 and 91.4%. [F1947](bugs/F1947-validator-memory.md). |
| With SmolLM2-135M-Instruct on Code Alpaca, for **4 turns** | e86d33f1 | 0.788 and 80%, against 0.7883 and 80.3% |
| With whisper-tiny on the Free Spoken Digit Dataset, for **4 turns** | e86d33f1 | A word error rate of 69%, against 69.2%. **`init` crashed** ([F1942](bugs/F1942-low-rank-gradient-crashes-training.md)), so the run had no initial training. |
| Seven records with about 149,000 attempts and 289 faults, on 1, 3 and 5 replicas that lose unsynced writes | 922eb0e7 | No lost entry, fork or repeated payment. [F2144](bugs/F2144-exempt-leader-lacks-the-rules.md). **One window of 5.6 s was too short,** on overloaded cores, and is unexplained. None of 444 others was. |
| Eight records with 118,267 attempts and 254 faults, two operators, restores, upgrades and an archive | 1a03bedf | No violation. Three first stopped on expected events, such as a replica's exit after injected damage to its log, and passed once the checker exempted those. |
| The three tutorials with real models, for 10 or 11 turns | 1a03bedf | Published, and then the export scored outside. Photos: a loss of 0.326 and 90%, against 0.3268 and 89.9%. Chat: 0.465 and 88%, against 0.4695 and 87.6%. Speech: 0.00713 and 1% of word errors, against 0.00745 and 0.68%. **The published losses of chat and speech are 1% and 4% lower, for an unknown reason.** Validators evaluated in bfloat16, and in float32 the chat export equals the task within 0.00001. |

## Before that

| Test | Commit | Result |
|---|---|---|
| Promise check, synthetic, seed 1600 | 63d6598a | **Failed:** no leader for two minutes, so starting contributors gave up. Other runs overloaded its cores, and the check's own proxies lagged by over 4 s. |
| With `--power-loss`, seed 1601 | After 957ca255 | **Ended** during the faults, by a defect of the check's unmount |
| The same, seed 1602, 100 s of faults | After 567e6f82 | Until the restore: no violation in 215,194 exchanges, 696 turns and 47 power losses, and every mutation detected. It then **ended** by a defect of the check. |
| The same, seed 1605, 20 s of faults, with an archive that keeps 32 versions | Near 551e3ba7 | No violation before or after the restore. **Failed** for coverage: no upheld challenge, and no revert of a full pipeline. |
| With `--photos`, seeds 1603 and 1604 | After 567e6f82 | **Stopped,** because the collections scanned too slowly, and **failed** on four cores: an export was refused while no leader was elected. The proxies then got their own process. |
| Deterministic simulator, from seed 111000000 | 567e6f82 | No failure in 17,500 seeds |

## Reproductions of earlier bugs

There are 113 scripts, written for the rules with fees. They ran at 63d6598a, 957ca255 and bb5b99fd, two at a time on one or two cores.
The first 15 ran unchanged, and 11 of those failed, all for a changed interface, a removed mechanism or a missing setting. The scripts were then ported to slots, to the metric and to `--keep-keys`, with the same verdicts.
One more needed a removed option deleted, and then passed.

| Count | Result |
|---|---|
| 41 | Passed |
| 2 | **Show [F1600](bugs/F1600-copy-test.md):** `copy_passes_after_validator_restart` and `deep_revert_empties_copy_detector` |
| 1 | **Shows [F1601](bugs/F1600-copy-test.md):** `lower_learning_rate_refuses_honest_turns` |
| 1 | **Shows the open F64:** `three_refusals_disable_copy_limit` |
| 6 | Reached no verdict. Two of `history` timed out on a shared core, and three of `restore` found their ports taken. `undone_deltas_are_paid_twice` timed out, probably on a deferred deposit. |
| 7 | Do not apply: they need fees, a single archive, held payouts or an audit backlog. |
| 55 | **Not run,** for lack of cores. They include all of `serving`, `upgrade` and `models`, and some that no longer apply. |
