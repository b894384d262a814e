# Suspected bugs, contradictions and weakened checks

Model-run reviews of commit 6b06b76 listed these without showing them. Each linked entry names its test, and says whether real processes reproduced it.
A last audit checked the outcomes. **Run** means that it ran the test on the fixed code, and **read** that it only read the entry, the code or the manual. It repeated no reproduction script.

| Item | Outcome and evidence | Audit |
|---|---|---|
| **Suspected losses and wrong answers** | | |
| A second `--trust-disk`; a short log overwrites its backup | Fixed: [F204](bugs/F204-second-trust-disk.md), [F205](bugs/F205-backup-overwrites-last-write.md) | Run |
| A corrupt base checkpoint stays unrepaired | Fixed: [F210](bugs/F210-base-checkpoint-repair.md) | Run |
| A repeated `challenge`; `withdraw` with a failing output | Fixed: [F12](bugs/F12-repeated-withdrawal.md) | Run |
| Five commands decide from stale reads | Fixed: [F209](bugs/F209-operator-commands-on-stale-replica.md), [F327](bugs/F327-withdraw-all-stale.md) | Run |
| The synchronizer deletes unrelated files | Fixed: [F241](bugs/F241-synchronizer-deletes-other-files.md) | Run |
| A window runs during an outage; a challenge loses its arrival time | Fixed: [F312](bugs/F312-window-during-public-outage.md), [F313](bugs/F313-challenge-behind-slow-commit.md). **Open:** [F354](bugs/F354-outage-that-no-probe-detects.md) | Run |
| A lower `--max-deposit`; a second machine takes a turn | Fixed: [F321](bugs/F321-lower-max-deposit.md), [F324](bugs/F324-copied-directory.md), [F325](bugs/F325-waiting-machine-after-election.md) | Run; F325 read |
| Evidence shares the gate's examples, or changes its threshold at the upgrade | Fixed: [F351](bugs/F351-evidence-confirmation-shares-examples.md), [F208](bugs/F208-evidence-at-upgrade.md) | Run |
| A raised `lease_ms`; a huge `window_ms` | Fixed: [F214](bugs/F214-raised-lease.md), [F212](bugs/F212-huge-durations.md) | Run |
| `check` of an excluded account; a second void's receipt; copies after a revert | Fixed: [F215](bugs/F215-check-approves-excluded-account.md), [F340](bugs/F340-second-void-receipt.md), [F322](bugs/F322-reverted-photos-stay-used.md) | Run |
| The client's disk use; bfloat16 | Fixed: [F334](bugs/F334-disk-minimum.md), [F338](bugs/F338-bfloat16-on-random-weights.md). No large model was run. | Run |
| A write through NumPy; hidden files | Fixed: [F421](bugs/F421-write-through-numpy.md), [F420](bugs/F420-hidden-attribute.md). Neither macOS nor Windows was run. | Run |
| A single replica's rollback; a false `--confirm-unpaid`; a trusted old disk | Reproduced. **Open**, and no fix is possible: [F852](bugs/F852-unreported-rollback.md), [F480](bugs/F480-output-of-lost-batch.md), [F854](bugs/F854-trusted-old-disk.md) | Run |
| A restore makes revoked keys valid | Reproduced. **Open:** [F853](bugs/F853-restore-loses-revocation.md) | Run |
| The pin omits imports and a tokenizer | Fixed for the task's own modules and the example: [F425](bugs/F425-unpinned-imports.md). Libraries and other downloads stay unpinned. | Run; tokenizer read |
| Valid images are listed as damaged; the export's parameter count | Fixed: [F422](bugs/F422-valid-photos-listed-as-damaged.md), [F61](bugs/F61-gray-tiff.md). The count is now labelled as trainable: [F102](bugs/F102-export-outputs.md) | F422 run; others read |
| Padded copies, rescaled layers and dead units | Reproduced offline. They pass, and earn at most 2 credits. **Open:** [F70](bugs/F70-paid-without-new-examples.md) | Run for shifted logits |
| Rescaled tensors and buffers forfeit a deposit despite the self-check | Not reproduced: `tests/validation/test_padded_copies.py` | Run |
| A version equals an ancestor | Fixed: [F402](bugs/F402-version-equal-to-an-ancestor.md) | Run |
| CUDA and MPS | **Not reached.** They have still never run. | |
| **Suspected crashes and hangs** | | |
| An error ends the blob collector's replica, or each validator | Fixed: [F11](bugs/F11-unreadable-weights.md), [F51](bugs/F51-failing-validator.md), [F401](bugs/F401-failing-job-without-warning.md) | Run |
| EIO on the log; deleted `snapshots/` | Fixed: [F07](bugs/F07-lost-log-file.md), [F318](bugs/F318-deleted-cache-directory.md) | Run |
| A slow follower; a paused rebuild; a hung gate | Fixed: [F221](bugs/F221-slow-consensus-link.md), [F319](bugs/F319-paused-rebuild-child.md), [F316](bugs/F316-hung-validator.md) | Run |
| A damaged `index.json` or `invite.json`; concurrent exports | Fixed: [F335](bugs/F335-damaged-state-files.md), [F336](bugs/F336-concurrent-exports.md). `key backup` was not checked. | Run |
| A window of one day | Fixed: [F440](bugs/F440-many-open-turns.md) | Run |
| Only 16 accounts keep priority | Fixed: [F27](bugs/F27-successors-block-upload.md), [F851](bugs/F851-calls-displace-priority.md) | Run |
| A flood claims to be turn traffic | Reproduced from the holder's address. **Open**, without an attempt: [F850](bugs/F850-flood-claims-turn-traffic.md) | Run |
| A configuration exhausts memory; `set-recipe` after an upgrade | Fixed: [F424](bugs/F424-model-exhausts-memory.md), [F216](bugs/F216-set-recipe-with-task-rate.md) | Run |
| No leader for 105 s | **Neither reproduced nor refuted.** [Inference](fault-injection.md#no-leader-for-105-s) attributes it to the harness. | Read |
| Cut-off checks and a crashed client in the serving benchmark | **Not reached** | |
| **Contradictions in the manual** | | |
| D1: an audit takes a deposit | It never does: `test_low_audit_score_lowers_pay_and_keeps_the_deposit` | Run |
| D2: an unconfirmed refusal costs the minimum | **Open:** [F272](bugs/F272-late-refusal-fee.md) | Run |
| D3: an outage costs no fee | Fixed: [F274](bugs/F274-withdrawal-after-fault.md). **Open:** [F271](bugs/F271-low-bandwidth-everywhere.md), [F278](bugs/F278-partial-outage.md) | Run |
| D4: a minority's clients pay nothing | Mostly fixed, and the rest is **open**: [F273](bugs/F273-late-minority-partition.md) | Expected failure run; fix read |
| D5: a turn survives a replica's failure | [136 of 136 did](earlier-runs.md) with one fault at a time, but 33 of 59 with overlapping faults. The manual took the weaker statement. **Open:** [F906](bugs/F906-replica-failure-voids-turn.md) | Read |
| D6: a refused request never applies | The manual took the weaker statement. **Open:** [F907](bugs/F907-copy-of-refused-request.md). Repeating a refused request is intended: `test_refused_submission_costs_nothing_and_can_be_repeated` | Run |
| D7: a refusal costs nothing | True of requests, by that test. Fees of refused honest turns are **open**: [F71](bugs/F71-honest-refusals.md) | Run; F71 read |
| D8: poison loses money | **Open:** [F68](bugs/F68-poison-in-lineage.md), [F70](bugs/F70-paid-without-new-examples.md), [F109](bugs/F109-damage-inside-training.md) | Read |
| D9: a slow device waits instead of paying | Fixed: [F275](bugs/F275-slow-device-in-empty-pipeline.md) | Run |
| D10: an earlier network opens whole | True of its ledger, versions and accepted turns: `tests/releases/test_open_turns.py`. The upgrade from 0.1.0 still voids unsubmitted turns, at no cost. That is the design: [F908](bugs/F908-upgrade-voids-unsubmitted-turn.md). Rejected turns' blobs were not checked. | Read |
| D11: a machine never returns after a power loss | Both pages now name the empty replica first, which needs no assertion. | Read |
| D12: a confirmation has its own examples | True since [F351](bugs/F351-evidence-confirmation-shares-examples.md). Published metrics have a third, overlapping sample. | Run |
| D13: 100 examples or 1,024 sequences | Wording: a task may have a higher minimum. | Read |
| D14: no limit is configurable | Wording: the page names the two settings. | Read |
| **Weakened checks** | | |
| B1: the scripted backdoor had four times the margin | The default is ordinary again, and `test_ordinary_backdoors_are_overturned` covers it: [F67](bugs/F67-ordinary-backdoor.md). Three older tests still pass `temperature=4`. | Run |
| B2: the promise check admitted harmful turns | Restored: no turn with the behavior `harm` may be accepted, so the check can fail through [F68](bugs/F68-poison-in-lineage.md). Its mutation tests only the additional bound on the loss. | Read |
| B6: two scenarios avoided convergence | Restored: neither sets `prototypes_per_class`. [The final runs](earlier-runs.md) include both. | Read |
