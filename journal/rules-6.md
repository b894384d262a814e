# Rules 6, and retiring rules 4 and 5

**Problem.** Rules 4 and 5 coexisted through 26 comparisons in 17 files. Scaled versions, a new gate and new pay would have added a third branch to each, and kept the old gate alive for turns of the old rules.

**Decision.** Retire both, as [rules 2 and 3](retired-rules.md) were. The leader upgrades by itself, and `activate-rules` remains for a later release with a small change.

## First, stored data

No archive had rules 5. Release 0.5.0 wrote `7.tar.xz`, `open-turns/3.tar.xz` and `scored-ledger-5.jsonl.xz` before any rule changed.
The script for open turns no longer ran under 0.5.0: it expected an overturn to restore the parent and void a turn in training, but that now queues an inverse. It voids that turn with a revert instead.

## What the upgrade does

| Question | Choice | Reason |
|---|---|---|
| A submitted turn | Voided. The previous upgrade had kept it. | Its author checked other limits than the new gate applies, so it could forfeit. |
| An accepted turn | Paid. A challenge can undo it, but not forfeit it. | The challenge's limit follows from a gate that it never passed. |
| Limits and metric | The upgrade repeats the steering record with version 0. | That makes a report due without new state. |
| Clients | Version 5 | An earlier one would replay a scaled version to the wrong hash. |

A record of version 0 survives every restore, so no restore returns to a rate or to limits from before the upgrade.
Reports now follow each other at an eighth of the chain's length, which gives fewer than 100 in 400,000 versions, against 50,000 before. Together, that removed the index of record blocks that F2120 had needed.

## What `ledger verify` keeps

Changing only the two constants broke the verification of stored ledgers, because the check of retired entries assumed rules 2 and 3. Skipping that check for the newer rules would have let a replica forge any transfer in them (F1721).

| In an entry of rules 4 or 5 | Check |
|---|---|
| A reward | Recomputed with a frozen copy of the formula, from the signed score, example count and size |
| A fee | None is allowed. |
| A deferral | It returns the reserved reward, and never applies to an accepted turn. |
| A void | Never of an audited turn |
| A version | A validator signed its acceptance, it has the submitted hash and no scale, and its window is that of its terms. |
| A dismissal | A validator signed it, or the turn had used its one bond waiver. |
| An activation or an enrollment | The operator signed it. |
| The earlier upgrade to rules 4 | Exactly its two events without a request |

It no longer checks the order of the queue, the length of a deferral, the size of a bond below the signed maximum, or the conditions of steering reports and undos. Release 0.5.0 still verifies those entries in full.

All 592 ledgers of the archives verify. So do six ledgers of 160 to 460 turns that 0.5.0 wrote with random scores, sizes and example counts, of which one is stored.

## A live upgrade

`python -m benchmarks.release_upgrade cf149dd0 DIRECTORY --leader-position 0` upgraded three replicas and two validators one machine at a time, under three contributors.
One turn was voided, 57 were paid under rules 5 and 39 under rules 6, and nobody lost a credit. Each old contributor exited with the request to upgrade, and kept its ticket. That run preceded the new gate and pay.
With both, an upgrade after a full stop voided one turn, paid 8 and forfeited nothing.

## Fault tests

The deterministic simulator passed 420 new seeds from 5000: 300 mixed ones, and 60 each of `rules_upgrade` and `frequent_undos`. An earlier seed of `rules_upgrade` had failed,
because I had taught the checkers that evidence forfeits nothing, but not that a turn of retired rules never does.

`benchmarks.promise_check run --seconds 120 --seed 101` had only three cores, and was stopped after 21 minutes, before its restore. The checker then read its record and the longest log:
767 versions, 62 of them scaled, and three backdoors that evidence undid without a forfeit. Of 811,228 checks, one failed. A replica still answered `rate_limited` to the rebuild of an archived version when the observer's timeout ended.
That limit counts seconds of rebuilding, so the overloaded cores are the likely cause, but no run on more cores has confirmed it.

## Cost

The frozen formula has 78 lines, and the new checks about 60. They exist only for `ledger verify`, and will never change.
