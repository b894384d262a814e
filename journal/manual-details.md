# Rules that the manual leaves to the code

The manual had 40,700 words in 41 pages, much of it as lists of exceptions. [It was merged](manual.md#the-second-reduction) into pages that follow a reader's task.
These sections were shortened or removed. They are kept as they held at commit 63d6598a, because checkers and bug reports rely on their exact rules.

## Promises

| | Promise | Test |
|---|---|---|
| 1 | A version is saved only once its hash and everything needed to rebuild its weights are fsynced on a majority. | `replica/test_core.py::test_submission_commits_only_after_a_majority_stores_its_segment` |
| | Saved versions survive any minority failure, | `end_to_end/test_replication.py::test_versions_survive_the_largest_minority_failure` |
| | and once archived, the loss of either store. | `end_to_end/test_lost_archive.py::test_saved_version_survives_the_loss_of_a_store` |
| | Lost or corrupt blobs are repaired, so one minority failure after another loses nothing. | `end_to_end/test_repair.py::test_five_replicas_lose_nothing_to_bit_flips_a_full_disk_and_erasures` |
| | A restart from a state snapshot keeps every blob that the log names. | `replica/test_core.py::test_applied_state_names_the_blobs_of_entries_that_await_a_slow_write` |
| | Inverses and metrics are stored likewise. | `end_to_end/test_validator_blobs.py` |
| | A damaged log stops its replica, which recovers at its next start. | `replica/test_log_scrubber.py::test_damaged_entry_is_found_without_a_read_by_consensus` |
| | An old or empty disk catches up before it votes or answers. | `end_to_end/test_replication.py::test_empty_disk_does_not_form_a_majority_with_a_lagging_replica` |
| 2 | Each accepted version has exactly one parent, and no two share one. | `end_to_end/test_late_holder.py::test_late_holder_and_replacement_both_submit` |
| | That includes an inverse. | `ledger/test_undo.py::test_promise_2_inverse_shares_its_parent_with_no_submission_and_no_other_inverse` |
| | Acceptance is irrevocable. | `ledger/test_turns.py::test_promise_2_acceptance_is_irrevocable` |
| 3 | A client never sees version numbers go backward across replicas. Reads may lag. | `client/test_reads.py::test_response_below_the_minimum_index_is_discarded` |
| | Nor across its own restarts, | `contributor/test_state.py::test_index_never_decreases_with_two_writers` |
| | nor across a replica's restarts, | `replica/test_core.py::test_restarted_followers_wait_until_the_new_leader_commits` |
| | nor across reverts, which append a version. | `ledger/test_review.py::test_promise_3_overturn_appends_a_version_that_restores_the_parent` |
| | A refusal costs nothing. | `ledger/test_turns.py::test_refused_submission_costs_nothing_and_can_be_repeated` |
| 4 | An accepted turn is rewarded at most once, and only after its window has closed, | `ledger/test_review.py::test_promise_4_reward_is_paid_once_when_the_window_closes` |
| | its audit has ended, | `ledger/test_review.py::test_promise_4_reward_waits_for_the_audit` |
| | and every timely challenge has ended. | `ledger/test_review.py::test_promise_4_reward_waits_for_a_timely_challenge` |
| | The window lasts its full length in real time, from the commit. | `deterministic/test_simulator.py::test_random_fault_schedules_keep_every_promise` |
| | Time without a majority does not count. | `scheduling/test_clock.py::test_outage_never_counts` |
| | Neither does a detected outage of the public ports. | `replica/test_windows.py::test_window_does_not_run_while_the_public_ports_are_unreachable` |
| | A challenge that reaches the leader within the window is timely. | `replica/test_windows.py::test_timely_challenge_that_waits_in_the_queue_is_opened` |
| | An offline author is still paid. | `end_to_end/test_outcomes.py::test_offline_holder_is_paid_after_the_window_and_withdraws` |
| 5 | A rejected turn earns nothing and forfeits its deposit. | `ledger/test_turns.py::test_promise_5_rejected_turn_earns_nothing_and_forfeits_its_deposit` |
| | At every ledger index, funded = balances + locked + reward pool + reserved rewards + forfeited pool + withdrawn, with no negative term. | `ledger/test_state_machine.py::test_promises_hold_at_every_index_of_random_histories` |

| Further promise | Test |
|---|---|
| `ledger verify` fails on any altered, removed or reordered entry. | `end_to_end/test_commands.py::test_verify_fails_on_every_altered_removed_or_reordered_line` |
| A request applies at most once, and its outcome can be looked up. | `client/test_failover.py::test_lost_reply_is_retried_with_the_same_bytes_and_applied_once` |
| A client neither reads nor writes on a restored history until its user accepts it. | `end_to_end/test_restored_history.py` |
| A verdict applies only to what it judged, and a redemption only to its account. | `ledger/test_lost_requests.py` |
| Nobody else can replay a lost withdrawal or operator command, or redeem a published voucher. | `end_to_end/test_lost_entries.py` |
| A signed message has one meaning and a valid key. | `replica/test_signed_messages.py` |
| No entry exceeds its size limit, and a refusal reflects only committed state. | `replica/test_batches.py` |
| Only a call or a turn exempts a download from pacing. | `replica/test_priority_tokens.py` |
| An export gives equal outputs in its model's library, and a model's configuration cannot select code. | `tasks/test_backbones.py` |
| An internal route admits only its roles. | `replica/test_roles.py` |
| Being cut off with a minority of replicas costs nothing. | `replica/test_core.py::test_member_who_is_cut_off_with_a_minority_keeps_the_deposit` |
| A task's pin covers the operator's modules that it imports. | `tasks/test_pinned_imports.py` |
| Only turns in the lineage use up examples. | `contributor/test_examples.py::test_only_submissions_in_the_lineage_use_examples` |
| Used photos stay used across upgrades. | `tasks/test_photo_identity.py` |
| Recognized trash and private albums are not trained on. | `tasks/test_photo_exclusions.py` |
| Training in float32 equals plain PyTorch's, or the model is refused. | `tasks/test_plain_pytorch.py` |
| A stalled chain shows one cause everywhere, and no countdown. | `operator/test_stalls.py` |
| No undone version is shown as current. | `dashboard/test_overview.py` |
| The dashboard's amounts equal the credits that moved. | `dashboard/test_pages.py` |
| A worker process gives current answers, and ends with its replica. | `replica/serving/test_workers.py` |
| Missing extras and too few photos are refused before the queue. | `contributor/test_notices.py` |
| The privacy notice precedes the first ticket. | `contributor/test_notices.py` |
| Every replica serves the same bytes for a version. | `storage/test_snapshots.py::test_no_flipped_header_bit_survives_a_load` |
| Only accepted segments are public. | `end_to_end/test_outcomes.py::test_rejected_turn_forfeits_its_deposit_and_only_accepted_segments_are_public` |
| An outage costs no deposit. | `contributor/test_interruptions.py::test_outage_of_the_majority_beyond_lease_and_timeout_costs_nothing` |
| A turn's transfers leave a slow replica. | `client/test_slow_paths.py` |
| A contributor who sleeps, restarts or runs twice submits one version. | `contributor/test_interruptions.py::test_clone_of_a_running_disk_and_its_original_submit_one_version` |
| Sponsored credits are never withdrawn. | `ledger/test_review.py::test_challenge_award_does_not_make_sponsored_credits_withdrawable` |
| A link's deposits are limited, | `ledger/test_sponsorship.py` |
| and their accounts get at most every other call. | `scheduling/test_sponsored_calls.py` |
| A member cannot keep the chain by causing voids. | `scheduling/test_calls.py::test_holder_who_causes_voids_cannot_keep_the_chain` |
| A contributor's files, their names and their metadata never leave the machine. | `contributor/test_privacy.py::test_client_sends_nothing_of_the_photos` |
| Neither a key backup nor its restore overwrites another key. | `contributor/test_key_backup.py::test_neither_backup_nor_restore_overwrites_another_key` |

### Turns and verdicts

| Promise | Test |
|---|---|
| Turns end in any order, each on its signed parent, and a revert costs the pipeline no credits. | `ledger/test_pipeline.py` |
| Two submissions on one parent give one version and no forfeit, also across a leader change. | `deterministic/test_simulator.py::test_random_fault_schedules_keep_every_promise` |
| No turn can block or damage another's upload. | `replica/test_uploads.py` |
| A called device that takes no turn cannot keep the others out. | `scheduling/test_calls.py` |
| A contributor's crash or stop costs no credits. | `deterministic/test_simulator.py::test_random_fault_schedules_keep_every_promise` |
| A stop delivers a finished result first. | `contributor/test_stopping.py` |
| A machine without enough memory or disk locks no deposit. | `contributor/test_laptop.py::test_insufficient_resource_locks_no_deposit` |
| A dropout or a refusal costs no credits. | `ledger/test_abandonment.py` |
| No junior overtakes a ready member within its slot. | `scheduling/test_slots.py` |
| No forfeit rests on one statistical test. | `ledger/test_confirmations.py` |
| A turn keeps the recipe and calibration of its assignment. | `ledger/test_recipes.py` |
| It also keeps its steering record, whose rate is bounded. | `ledger/test_steering.py` |
| An inverse keeps the training and the pay of later turns, and no revert brings back an overturned turn. | `ledger/test_undo.py` |
| An export lacks what an inverse has subtracted. | `end_to_end/test_validator_blobs.py` |
| A device or precision that gives wrong results is not used. | `tasks/test_backends.py` |

### Operation

| Promise | Test |
|---|---|
| A turn keeps the terms of its assignment. | `ledger/test_administration.py::test_open_turn_keeps_its_terms_and_the_next_has_the_new_ones` |
| A ticket never locks more than its owner agreed to. | `contributor/test_changed_terms.py::test_higher_deposit_stops_the_contributor_until_it_is_accepted` |
| An excluded account keeps its credits and its earned rewards. | `ledger/test_administration.py::test_excluded_account_is_paid_and_withdraws_but_neither_queues_nor_challenges` |
| Closing costs no deposit or bond. A challenge can still take one, and its turn settles only when a validator runs. | `ledger/test_administration.py::test_closing_pays_earned_rewards_and_returns_every_deposit_and_bond` |
| No credit is paid out twice, also after partial payments and repeated restores. | `operator/test_payouts.py::test_random_histories_pay_every_voucher_exactly_once` |
| A voucher that is redeemed again is paid once, | `end_to_end/test_payouts.py::test_voucher_is_paid_once_after_repeated_recoveries` |
| at no other account's cost. | `operator/test_payouts.py::test_double_redemption_costs_no_other_account` |
| An unnoticed rollback repeats no payment. | `end_to_end/test_payouts.py::test_unreported_rollback_repeats_no_payment` |
| One backup recovers its ledger and weights after the loss of every disk. | `end_to_end/test_backup.py::test_one_backup_recovers_from_the_loss_of_every_disk` |
| Both stores of the archive are verified before a replica deletes its copy, | `end_to_end/test_archive.py::test_unverified_archive_is_never_recorded` |
| and later versions survive the archive's loss. | `end_to_end/test_archive.py::test_empty_replica_needs_no_archive_for_later_versions` |
| A backup needs no archive for the versions that are not archived. | `end_to_end/test_archive.py::test_backup_needs_no_archive_for_a_restored_version` |
| A faulty mirror costs only time. | `client/test_mirrors.py::test_faulty_mirror_is_asked_once` |
| Leadership leaves a slow replica without flapping, | `replica/test_handover.py::test_slow_leader_hands_over_once` |
| and the pipeline keeps every member. | `replica/test_handover.py::test_pipeline_keeps_every_member_across_handovers` |
| A replaced replica forms no quorum, | `replica/test_core.py::test_replaced_process_cannot_form_a_quorum` |
| and a replaced validator decides nothing. | `end_to_end/test_replacement.py::test_replaced_validator_is_refused_and_its_successor_decides` |
| A replacement revokes the running keys, also after a restore, and clients that know of it refuse them. | `end_to_end/test_revocation.py` |
| A network of an earlier release opens whole. | `releases/test_stored_data.py::test_network_opens_whole_and_continues` |
| So do its open turns. | `releases/test_open_turns.py` |
| Neither a reworded text nor a new parameter changes a hash. | `ledger/test_code_changes.py` |
| Rules activate only when every process supports them. | `replica/test_upgrades.py` |
| A statement's totals add up to its balance. | `ledger/test_state_machine.py::test_promises_hold_at_every_index_of_random_histories` |
| A start from a state snapshot gives the state of a full replay, | `replica/test_state_snapshots.py::test_snapshot_and_tail_equal_a_full_replay` |
| also if the snapshot is damaged | `replica/test_state_snapshots.py::test_flipped_bits_never_give_another_state` |
| or does not match the log. | `replica/test_state_snapshots.py::test_replica_restarts_from_its_snapshot_and_replaces_an_unusable_one` |

## Consensus

### Memory snapshots

A virtual machine that is restored with its memory keeps its write counter, but its monotonic clock goes back. Every message
tells its target how far the target's clock must have advanced. A replica whose clock is over 2 s behind drops its own uncommitted
proposals, and restarts as RECOVERING before it acts on that message. A follower stores uncommitted entries only if a message of the last second
showed the leader's clock within that tolerance, or if the leader's messages have since advanced that clock without a gap. A suspension that stops the clock causes the same recovery.
A paused process does not, and neither does a time service that steps or slews the clock.

The rollback can remain undetected, and lose committed entries, if:

- A queue is still delivering the leader's messages from before the snapshot when the restored one's arrive.
- The peers that it reaches have not heard that clock since they last rebooted or recovered, or it reboots before it reaches one.
- The clock lost at most 2 s plus 1% of the time since those peers last heard it, or the hypervisor advances it.
- The machine led, and was down for less than 3 s or restarted its process before it reached a peer.

### Slow and frozen disks

An election waits for a voter's disk, however slow, unless a quorum can do without that voter.

A leader steps down if an entry stays uncommitted and no majority makes progress for 10 s, plus 1 s for each 20 MB of
`max_upload_bytes`. A replica makes progress when it stores a further entry, or fetches 256 KiB of blobs. It also steps down if
entries keep taking over 2 s to reach a majority for that long, or if blobs at less than 1 Mbit/s delay one 12 times as long. The timeout
doubles each time, so that a majority of very slow disks or links still commits.

A follower whose download of a blob falls 3 s behind a rate of 1 MB/s asks its other peers for the rest.

### Handovers

A leader hands over to its fastest up-to-date follower in four cases:

- It receives SIGTERM or SIGINT.
- For 3 s, its commit latency exceeds the follower's by 250 ms and by half.
- For 3 s, more validators search for the leader at the follower than reach the leader.
- For 3 s, a peer refuses its certificate, because that peer's log has a replacement that the ledger lacks.

A replica that wins an election while it replays its log or fetches a base checkpoint hands over after 1 s, if a follower serves.
Pending turns continue. Repeated handovers back off,
from 8 s up to an hour. A replica whose certificate has expired steps down, and does not campaign.

### Log storage

The log is one SQLite file with full sync, and is never compacted. Every read, and a background scrubber, verify
its chained checksums. Damage, a failed write, a repeated read error, or a deleted or replaced file stops the replica.
The next start keeps a damaged file as `<name>.damaged-<n>`, salvages its valid prefix, and recovers the rest from the
other replicas.

Until then, `<name>.loss` records how far the log reached. The replica votes for no log that lacks an entry that it knew
to be committed, and no log wins if a majority has lost later entries. The ledger then
waits for the operator.

## The gate and pay

### Limits

Every 8 versions, a validator trains two **reference turns** from the head on random secret examples, and publishes the limits in the ledger.
`network init` does the same for version 0. A turn keeps the limits of its assignment, scaled to its learning rate.

Norms are in the recipe's metric, which weighs each direction by its effect on the outputs. The cap is 1.5 reference norms.
With AdamW, Muon or a task's own optimizer, it also grows with the square root of the longest turn's steps.
A network of an earlier release keeps its calibrated cap until validators publish new limits.

The **slope** is the delta's inner product with the gradient of the secret loss. Validators compute that gradient every 8 versions, at the mean of up to 24.
A larger delta needs a steeper slope. The child is evaluated on 64 examples, or on 128 with more than 64 classes, and only a doubtful one on up to 512.
The parent's first sample is evaluated before the submission arrives. A restarted validator gates before it has a gradient.

From the second refusal on one parent, each refusal widens the limits. After 11, only the first two tests remain, so that no test can stop honest training.
A refusal that honest turns also get is **inconclusive**. `contribute` stops after twelve unsuccessful turns in a row, and after three forfeits.

### Limits of validation

- **Small poison.** A delta whose harm is below the noise of the secret examples can pass, and its damage adds up.
- **Relabelling a class.** Ten secret examples of a class hardly show it, so with many classes and the default optimizer, such turns usually pass.
- **Consecutive turns.** Whoever holds 12 in a row can pass any delta below the limit on `harm`.
- **Models with running statistics,** and to a lesser degree all optimizers without a steered rate, have wider limits, because their honest turns vary more.
- **A restart** resets a validator's count of refusals, and its record of harmed classes.
- **Reused examples, and a backdoor inside real training,** until someone produces evidence.
- **Each verdict reveals a little** about the secret examples. Keep further ones to rotate the dataset.

A collection of a single class teaches a classifier almost nothing, and is sometimes refused. One from outside the secret dataset's distribution usually is.

### The score

A turn's **slope** is the first-order decrease of the secret loss along its delta. It is taken at the mean of up to 24 recent
versions, with the gate's gradient, and counted in standard errors. Noise has a slope of about 0 ± 1.

| The delta | Its slope |
|---|---|
| Shares directions with the last 16 deltas, or with undone ones | Counts only for the remainder |
| Is almost entirely in their span, or has an absolute cosine above 0.85 with any earlier delta | Is 0 |
| Is clearly uphill at its parent | Is 0 |
| Changes the losses less than half as much as a reference turn | Falls in proportion |

The ledger records only a **level**: one for each half standard error above 0.1, in wider steps above 4. A score is `level / 100`.

An audit evaluates 384 examples. If the recipe is not preconditioned and a turn reads 1,024 examples or more, the audit also computes
its own gradient near the parent, on a quarter as many.

### Limits

- Self-training and distillation can earn as much as an honest turn, if their author has inputs like the secret ones. After hundreds of
  turns, a mixture of old versions can earn almost half as much.
- Examples from many earlier turns can be trained on again, and are paid for what they still teach.
- A turn that trains on secret examples earns the maximum, which reveals them. Do not take them from a public source.
- A sum of undone deltas is compared with the nearest 256 of them. A new validator cannot compare versions that the archive has lost.
- Several turns on parts of a collection earn more than one turn on all of it.
- Accounts that hold most of the recent turns can lower the scale of pay, or suspend it.

[journal/pay-score.md](pay-score.md) and [journal/pay-formula.md](pay-formula.md) compare the alternatives.

## Challenges and validators

### Challenges

    mirelay challenge 17                          # Test turn 17 for harm again.
    mirelay challenge 17 --evidence trigger.json

A challenge must arrive within the turn's window, and postpones its pay until the verdict.

| Verdict | Challenger | Author | Chain |
|---|---|---|---|
| Upheld: one validator supports it, and a confirmation agrees | Bond returned, plus 200 | Loses the deposit | The turn is undone |
| Supported, but not confirmed | Bond returned | Unaffected | Unaffected |
| Dismissed | Loses the bond | Unaffected | Unaffected |

- The bond is 100, and doubles with each open challenge in the network. A million credits therefore
  keep at most 13 open. `--max-bond` sets the most that you will pay, by default 100.
- A challenge waits for gates and for the audits that were due before it, and after the turn's window only for gates.
  The challenges of one turn run in ledger order, so copying someone's evidence earns nothing.
- Another validator confirms, unless the network has only one or the finding is older than `gate_timeout_ms`.
- The award is half of the deposit, so a self-challenge without evidence loses 200. One with evidence loses only the reward.
- The window stops after 3 s in which no device polls and the leader reaches no public URL of a peer that follows it. That requires an earlier
  success with a peer that still runs, so let the replicas reach those URLs. An outage that affects only clients does not stop it.
- A closed network voids a turn that has no audit `gate_timeout_ms` after the window and the closure, and returns its bonds.
  An audited turn waits for its challenges, so keep a validator running.

#### Evidence

A task accepts evidence by implementing `EvidenceTask.parse_evidence`. Evidence is text of up to
16,384 characters, and invalid evidence loses the bond. For `synthetic-images` it is a patch of
at most 1/16 of the pixels, with values from -4 to 4, indexed by color, row and column:

    {"row": 1, "column": 1, "target_class": 0, "pixels": [[[4, -4]], [[-4, 4]], [[4, 4]]]}

A validator pastes it on 512 secret examples, and the confirmation on 512 others. An example is **converted** if the child predicts
the target, the parent does not, and the target's logit, relative to the mean logit, rose by 9 more than it did without the patch.
A rise of 4.5 suffices if the target leads by 3. Converting half of the examples overturns the turn.

- Both rises are for a patch of up to 12 values, and grow with the square root of their number.
- All three limits grow with the square of the parent's logit without the patch, once its root mean square exceeds 3.
- A turn that was assigned before rules version 3 also needs a plain rise of 9, or 5 for the first release.

The first validator evaluates both halves of the examples, so evidence that would fail its confirmation loses the bond.
An upheld challenge with evidence [forfeits nothing](evidence-without-forfeit.md).

**A backdoor whose target leads by less than 3 mostly cannot be challenged.**

### Undoing a turn

    mirelay network undo 17 --explanation 'A backdoor.'              # Subtract version 17, and keep all later turns.
    mirelay network undo 17 --partial --explanation 'Wrong labels.'
    mirelay network revert 17 --explanation 'A wrong recipe.'        # Discard version 17 and all later ones.

After an overturn or `network undo`, a validator appends an **inverse**: a version that subtracts the turn's delta from the head.
Later turns keep their training and their pay. Submissions and `model export` wait for it, and turns in progress then rebase on it. The operator's commands move no credits.

| Cause | The inverse subtracts |
|---|---|
| A challenge with evidence, or `undo` | The whole delta, because later turns do not repair a backdoor |
| A challenge without evidence, or `undo --partial` | 0, 25, 50, 75 or 100%, whichever has the lowest loss on 256 secret examples. A later `undo` subtracts the rest. |

- **The turn's parent is restored instead** if the inverse's loss on 512 secret examples exceeds the parent's by 5% and by three standard errors.
  That discards the later versions, whose pay stands, and voids the turns in progress at no cost. A head on which no turn trains is undone by a restore at once.
- Undo several versions newest first, because each is compared with its own parent.
- A revert that discards an inverse repeats its undo. To take back your own undo, revert the inverse itself.
- `network cancel-undo` retracts an undo that no validator can complete, as after the loss of an archive.
- An export is a mean of versions, and the inverse is applied to each that has the delta. `--version` exports one version as it was.

### Rotating the secret dataset

    mirelay network rotate-secret new-secret.json

The command evaluates the head on a copy of the dataset, puts that copy in each validator directory under `--directory`,
and commits its hash. Repeat it after an interruption. It refuses an existing copy of a directory that has other entries.
Validators switch after their current job, without a restart. One on another machine takes
no jobs, and logs the path that it needs, until you copy the dataset there. While no validator has it,
no turn is assigned.

The new dataset is refused if over 1% of it was in an
earlier secret dataset or in `training_data`, which `operator/used-examples/` records. For a task without `get_example_ids`, that
share is estimated from 4,096 examples of each dataset. Text is recognized at any byte offset. With a `sequence_length` below 64, a shifted file is recognized only if it is otherwise unedited, and large enough. Matches that the datasets' own
repeats can explain do not count. A network without those records compares only with the datasets in its
validator directories. Delete the old files when every validator has switched.

### Published metrics

`mirelay status`, `network status`, `model export` and the dashboard show the loss and accuracy of the
exported model on 1,024 secret examples. The loss has two significant digits, and the accuracy is a whole
percentage with a standard error of up to 1.6 points. They are measured at versions 4 and 8, every 16th up to
256, and then eight times per doubling. The gate reads up to half of these examples, so use your own test set for a final figure.

### Jobs

| Job | Goes to |
|---|---|
| Gate | The validator that audits. Another while more than two turns await an audit. After 250 ms, any. |
| Undo | Any validator |
| Audit | The validator of the previous audit, while it is online |
| Confirmation, challenge, evaluation, steering | A validator with neither task, or else the one that audits |

A validator has three threads: for gates and undos, for steering, and for the other jobs. The first pauses the others between two batches.
It downloads segments while they are uploaded. No turn is assigned while `max_audit_backlog` accepted turns, 5,
await their audit. Another validator may take a job that has run for `gate_timeout_ms`, or 32 turn durations longer for a challenge with evidence.
A job that a validator has failed to finish goes behind its other waiting jobs.
If a validator's last two gates each took longer than 4 s and than the interval between versions, another is tried, and
takes its jobs if it is over four times as fast. Audits also leave a validator whose last two were that slow, and each took longer than 32 gates of another.

All of a validator's state is rebuilt from the ledger. A job that fails gives no verdict. Its validator then evaluates the head as a self-test and, after a disk error, writes a file of
a segment's size, or for 60 s of the model's size after consecutive errors.
It counts as offline while that test fails, or while a job has made no progress for 15 s plus 1 s for each
10 MB of weights. Others then take its jobs, and `network status` shows the cause. It resumes by itself.

After each job, `usage.json` in its data directory has its CPU time, peak memory and evaluated examples.

### Protocol cheaters

These are keys of `cheater_mix` in a scenario.

| Behavior | What it does |
|---|---|
| `idle-heartbeats`, `false-head` | Claims readiness and never submits, with or without downloading the head |
| `stall-and-withdraw`, `repeated-withdrawal` | Withdraws in its slot, once or from three turns |
| `skip-self-check` | Submits the parent unchanged |
| `copy-in-flight`, `copy-accepted` | Submits another author's segments, by hash or by uploading them |
| `colluding-pair` | One account trains and adds damage, and another only repairs it |
| `self-challenge` | Plants a backdoor, and challenges it |
| `challenge-spam` | Spends its balance on re-evaluations and malformed evidence |
| `forged-evidence` | Optimizes a trigger against an accepted turn |
| `backdoor`, `watcher` | One trains with a backdoor, and the other honestly tests every turn with its trigger |
| `account-group` | Accounts that queue throughout the run, share one dataset and train half of the steps |

`scenarios/protocol-cheaters.toml` and `scenarios/account-group.toml` run them.

### Limits

- Nobody finds a trigger for you. A backdoor is paid if its trigger stays unknown during the window,
  exceeds the patch limits, already worked on the parent, or grows over several turns
  (`gradual-backdoor`).
- The evidence limits were [measured](undo.md#evidence-table) on the built-in task's two sizes, against one family of forgers.
  Another model needs its own measurement. A colluder who wrote the parent of a contributor's turn can
  have that contributor's turn undone.
- An overturn stops submissions for one undo job. It discards later training only if the inverse fails its check.
- A group can waste two calls for each of its senior tickets at no cost, again after a leader change. In a
  queue of fewer than 256 online tickets, requeued and deferred tickets stay in the draw.
- An account can alternate accepted turns with stalls, and is then never deferred.
- A gate that exceeds `gate_timeout_ms` voids the turn at no cost, also one that a cheater made hard
  to decide, although only the first such void gives priority. With a large model, set the timeout above
  the longest gate.

## The recipe

### Defaults

| Task | Optimizer | `learning_rate` | `batch_size` | `epoch_limit` |
|---|---|---|---|---|
| `photo-classes` with a timm or transformers model | `whitened-muon` | Steered | 32 | 1 |
| `chat`, `speech` | `whitened-muon` | Steered | 8 | 1 |
| These three with `lora_rank` | `adamw` | 0.001 for photos, else 0.0005 | The same | The task's |
| `photo-classes` with a preset | `muon` | 8 times the preset's, or 5 from a checkpoint | 128 | 8, from 400 photos |
| `masked-photos` | `muon` | 2.5 times | 64 | 20, from 160 photos |
| `next-byte` | `muon` | 1.2 / `width` | 32 | 2 |
| Any other task | `adamw`, or its `TrainingRecipe` | Searched | 32 | 1 |

A preset of `photo-classes` has a `distillation_weight` of 0.3. The presets `base` and `large` have none, and batches of 32.
The search trains up to 64 steps at each of up to ten rates. It takes the best, or half of it from trained weights.

Try `optimizer = "whitened-muon"` for a custom task whose loss is never negative. It can learn much more than AdamW.

### Settings

| Setting | Default; if preconditioned | Meaning |
|---|---|---|
| `optimizer` | | `adamw`, `muon`, `task` for the task's own, or the preconditioned `whitened-muon` or `natural` |
| `learning_rate` | | The rate at version 0. Without `optimizer`, it replaces `whitened-muon` by `adamw`. |
| `batch_size` | | The examples of one step, which bounds the memory |
| `update_example_count` | 128, or 48 for `chat` and `speech` | A preconditioned optimizer accumulates about this many examples at most |
| `metric` | `{rank = 64, input_strength = 5, output_strength = 1}` | See below |
| `epoch_limit` | | The most times that a turn reads one example |
| `full_epoch_example_count` | 256 | A smaller turn has proportionally fewer epochs |
| `warmup_step_count` | 2; 1 | The rate rises during each turn's first steps |
| `decay_version_count` | 50; 1,048,576 | Version n divides the rate by `sqrt(1+n/decay_version_count)` |
| `rebase_alpha` | 0.7; 1 | The share of unpublished work kept at each new version |
| `export_version_count` | 32 | The most versions that the export averages |
| `uses_training_loss` | true | False ignores the task's `create_training_loss` |
| `uses_strong_augmentation` | Measured | False selects the task's weak augmentation |
| `distillation_weight` | 0 | Penalizes drift from a classifier's predictions at the turn's start |
| `label_counts` | Measured | Of `training_data`. `[]` disables the skew correction. |
| `epsilon` | None | Makes turns differentially private |

### Skewed labels

A task is a classifier if its loss calls `cross_entropy` or `nll_loss` once, with one label per
example, or if it is a `ClassifierTask`. Its logits are offset for the
collection's label frequencies relative to `training_data`, which should therefore be representative.
A `create_training_loss` replaces that offset. Unless the optimizer is preconditioned, the rate also falls with the variety of the labels, to a
twentieth for a single class.

### Augmentation

Mirroring a photo and shifting it by an eighth harms aligned images, such as scans. So `network init` trains 32 steps, and tests whether that
raises the held-out loss by over a quarter, and by over 0.25. If so, turns only shift by up to 1/32. A custom task gets the same test if it has
`augment_batch(batch, generator, is_strong)`.

| Limit on the relative error | float32 | bfloat16 |
|---|---|---|
| Losses and gradients in training | 1% | 10% |
| Losses in evaluation | 0.001% | 10% |

Weights are always float32, and a version has the same bits on every backend.

### Custom tasks

A task that is written for the CPU needs no change, because Mirelay moves its tensors.

- The loss runs under `torch.autocast`. Enclose a part that needs float32 in
  `torch.autocast(device_type, enabled=False)`.
- A model with its own fast path may define `set_optimized(is_optimized)`, so that the comparison covers it.
- With AVX-512, large linear layers run on oneDNN, which has neither second derivatives nor `vmap`. A task that
  needs them sets `torch.backends.mkldnn.enabled = False`.
- `nn.TransformerEncoder` is evaluated faster with `enable_nested_tensor=False`.

## Contributors

### Steps of a turn

1. When it is called, the client checks memory, disk and data, measures its device and uplink, and downloads the
   head. Only then is a deposit locked.
2. It trains, and rebases its weights on each new version.
3. In its slot, it runs its last step on the head and encodes the result. A slow link sends fewer bytes.
4. It runs the self-check, and submits or withdraws. If it is overtaken, it returns to step 2.

A turn needs 100 unused examples, or the task's higher minimum, such as 1,024 sequences of text. It never
submits before it has read the task's minimum. If it does not stay in the model, its examples count as unused again, and are read last.

You can change `DATA` while `contribute` waits. A file that you remove before a turn starts is not trained on, because
that turn loads `DATA` again, which reduces its training time. With a custom task, any change below `DATA` or its links has that effect.
If that load fails, `contribute` withdraws and stops. Before a turn it retries instead, until nothing has changed for 30 s.

### Requirements

`mirelay check` exits with 1 if one of these is not met, and warns if the margin is small.

| Topic | Minimum |
|---|---|
| Disk | Twice the model's size, or three times from 64 MiB, and a submission. The client uses up to four times. |
| Memory | The peak of a practice turn, and at least five times the model's size plus 0.3 GB |
| Download | One turn's bytes in each interval: the buffers, and by default 7% of the size of the trainable parameters |
| Upload | The buffers and small tensors, plus 12% of a turn's bytes, in half of the slot |
| Speed | 8 steps in a turn, the task's minimum of examples within `turn_timeout_ms`, and the encoding and self-check in a slot |

Behind a proxy, set `HTTPS_PROXY=http://[USER:PASSWORD@]HOST:PORT`. The proxy must allow `CONNECT` to the replicas'
ports, and must not intercept TLS. Loopback, and the hosts and CIDR ranges in `NO_PROXY`, bypass it.

### Stopping

Ctrl-C, SIGTERM and closing the terminal have the same effect. A turn that has trained enough waits for its slot and
submits. Any other is withdrawn at no cost, as is that one after a second Ctrl-C.
The process exits only after a custom task's running load has ended, and waits up to 10 s for blocked output.

### Interruptions

| Event | Result |
|---|---|
| A replica fails or is slow, or your address changes | The turn continues, and downloads resume. |
| The whole network is down | Timeouts pause, and `contribute` keeps retrying. |
| The client crashes or sleeps | The turn resumes within its lease, and otherwise expires at no cost. After a crash, commands need a majority of the replicas until `contribute` has reached one. |
| A second machine uses the same key | One waits until the other stops. Each keeps to its own `--max-deposit`. |
| All replicas moved while you were offline | Run `join` with the new invite. |
| The operator restored a backup | If commands stop with `history_diverged`, run `mirelay ledger accept-restore`. |

`install` checks your data, and takes the options of `contribute`. Repeat it to change them. It also stores your proxy and Hugging Face settings, but no token.

The service starts at each login, and runs at the lowest priority. On battery or outside `--hours` it finishes a running turn, starts none, and keeps your position.
A desktop notification announces each turn, its payment, and anything that you must do. When the data is used up, it waits for new files.
After as many failed turns as stop `contribute`, it waits until you install it again.

While it waits, it uses 86 MB and 0.2% of a core (three readings of 20 s, with a local network).

| System | Manager | What was run |
|---|---|---|
| Linux | A systemd user unit | The service's process with paid turns, and `systemd-analyze verify` on the unit. No real user manager. |
| macOS | A launchd agent | Only its file was generated. |
| Windows | A Task Scheduler task | Only its file was generated. `uninstall` ends a running turn at once, at no cost. |

Notifications were not shown on any desktop.

| Key | Action |
|---|---|
| Arrows, Space, `A` | Move, select an item, select the page |
| `X`, `R` | Exclude or restore the selected items. A button excludes a whole album, also its future files. |
| `L`, a class's first letters, Enter | Label the selected photos |
| `C` | Confirm their suggested classes |
| `N`, `P` | Next and previous page |

**Labels.** For `photo-classes`, photos outside the class directories are listed as unlabelled, and grouped by the current model's
suggestion, for which the command downloads the model. A photo is used only once you label it, and loses its label if it moves or changes.

**Exclusions** take effect at once. A turn that has loaded the item is withdrawn at no cost, and the item is erased from the caches.
A submitted turn cannot be taken back. A used item stays excluded if you rename it, and so do its copies, except one that you resize or re-encode later.
An edited record of JSONL is a new item.

Both are stored in the state directory, so they apply to one network. `--reset-selection` keeps them.

### Contributing photos

`mirelay check` and `mirelay contribute` list every skipped path with its reason, and change nothing in the directory.
A turn needs 100 photos. Each photo is used once, and a renamed, resized or re-encoded copy counts as the same photo,
also after a conversion between sRGB and Display P3 or Adobe RGB.

- JPEG, PNG, WebP, HEIC, AVIF, TIFF, BMP and GIF are recognized by content. HEIC needs the extra `heic`, which is
  optional because its wheels are under the GPL version 2.
- The central square is used, after the orientation is applied.
- Raw files, videos, damaged files and links to directories are skipped. So are photos under 16 pixels, over
  256 MiB, or over 80 megapixels (178 for a baseline JPEG).
- For `photo-classes`, name each subdirectory after a class, in any letter case. Classes may be missing, and other
  subdirectories are not opened, unless you label their photos. A photo in two classes is skipped, also if one is an inexact copy.
- A directory whose name is excluded is skipped even if the network has such a class. To contribute
  to the class `trash`, name its directory `class-trash`.

#### Selecting files

These rules apply to photos and to text.

    mirelay check ~/Pictures --exclude Kids --exclude '2019/*.png'
    mirelay check ~/Pictures --include Holidays                   # Nothing else.
    mirelay check ~/Pictures --include '*' --include Screenshots  # Also a name that looks private.

- Files and directories that are named like screenshots, messengers, scans, or identity,
  medical or financial documents are skipped, in many languages. So are subdirectories named `Documents` or `Private`. To use
  one, give its exact name to `--include`, or give it as DATA. An operator's datasets are exempt.
- **On a terminal, you confirm the list of directories once.** A directory that appears later is skipped until you confirm it
  at another start. Without a terminal nothing is asked, and if you were never asked, only the other rules apply.
- A pattern matches a name or path at any depth, in any letter case, with everything below it. `./` anchors it at DATA, and `*`
  also matches `/`. `--exclude` takes precedence. A new pattern that matches nothing is an error.
- Patterns accumulate. They are stored with the confirmation in the state directory, **for that exact path of DATA**, until
  `--reset-selection`. A custom task reads DATA itself, so it refuses these options.

Trash, hidden and locked albums, version histories and caches are always skipped
by their names. So is whatever has the hidden attribute of macOS or Windows,
on that system, or is listed in a `.hidden` file. **No such list is complete, so keep private photos
elsewhere.** A library such as `*.photoslibrary` is refused, because only its database knows which photos are deleted.
Export the photos from it instead.

#### The index

The index holds file names and thumbnails in `~/.cache/mirelay/photos`, or your system's equivalent. Each start
decodes only new files, and erases the thumbnails of deleted or excluded ones and the indexes of directories that are gone. Photos beyond 2 GiB of thumbnails are skipped.
A damaged index is rebuilt at the next start, and until then a turn reads the affected photos from their files. You can delete the index whenever Mirelay is not running.

### Recognized secrets

The whole file is searched offline, and keys also across line breaks. A file with only an example of a secret is skipped too.

| Kind | Formats |
|---|---|
| API tokens | The formats that [Kingfisher](https://github.com/mongodb/kingfisher) knows, and long values after a label such as `api_key =` or `token:` |
| Passwords | In a URL, after a label such as `Password:`, `Passwort:` or `password is`, or in a Markdown table's column |
| Recovery phrases | 12 or more consecutive words of a BIP 39 list, also numbered |
| Mirelay | Key file, key backup, voucher |
| Armored private keys | PEM, OpenSSH, PGP, SSH2 and OpenVPN, also inside JSON. PEM in base64, as in a kubeconfig. |
| Unencrypted base64 without armor | OpenSSH, RSA, P-256, P-384, secp256k1, Ed25519, X25519 |
| Other key files | PuTTY, age, JWK, minisign, signify |
| Labeled values | 32 bytes in base64 or hexadecimal after a label such as `PrivateKey =` (WireGuard), `PresharedKey =` or `secret_key:` |

**Anything else is trained on,** including names, addresses, card numbers, a password of plain letters within a sentence,
and a password or key without a header or label.

`python -m benchmarks.secret_scanners mirelay DIRECTORY` finds 369 of its 380 planted secrets. It skips 4 of the 3,972
documentation files of Linux, Python and Git, and reads 3.8 MB/s on one x86-64 server core ([method](bugs/U2-secrets-in-text.md)).

`mirelay check` and `mirelay contribute` list what they skip, with its file, line and reason:

- Invalid JSON, copies, empty messages, tool calls, images, and conversations without a reply.
- Text with secrets or personal data, terminal escape sequences, or the tokenizer's special tokens.
- An order of roles that the model's chat template does not support, and the tokens after `max_length`.

A path is relative to its table, or to `clips` or `wavs` beside it, and must stay inside `DATA`. Every table is read, whatever
split it names, except Common Voice's `invalidated.tsv`.

`mirelay check` and `mirelay contribute` list what they skip, with its reason:

- Rows without a recording, and recordings with no transcript or with several different ones.
- Recordings that are damaged, silent, too long or exact copies. Nothing is truncated. A re-encoded copy counts as new.
- Transcripts with secrets or personal data, or beyond the model's 448 tokens.

## Operators

### What turns train

For a pretrained model, `init` selects as many top blocks as fit three limits, and names the one that applied.
Task options override it.

| Limit | Value | Raise it with |
|---|---|---|
| Time | 256 examples in half a turn, at 100 GFLOP/s | `turn_seconds` |
| Upload | A fifth of an interval | `turn_seconds`, `uplink_mbit_s` |
| Memory | 1.25 GB besides the libraries and the frozen weights | A lower `recipe.batch_size` |

At least one block is trained. If its upload alone exceeds an interval, the blocks get LoRA adapters, which need the extra `peft`.

[A benchmark](trained-layers.md) measured these after 24 turns, with `optimizer = "natural"`, one seed, and one busy Xeon thread in bfloat16:

| DINOv2-Small on CIFAR-100, 112 pixels | 1 block | 3 | 6 | Everything | LoRA on everything |
|---|---|---|---|---|---|
| Accuracy in %, from 53.4 | 59.2 | 62.8 | 66.6 | 67.2 | 71.0 |
| Photos per second | 40 | 19 | 9 | 2 | 2 |
| Upload in MB | 0.5 | 1.5 | 3.0 | 6.1 | 0.2 |

### Operating a photo network

[examples/photos.toml](../examples/photos.toml) is a complete specification. Draw its
two directories at random from one varied collection, without overlap. `training_data` needs 256 photos, and preferably
2,048. `secret_data` needs 1,024.

Each validator receives the secret photos as a **pack**, a file of thumbnails and labels. Keep a copy, because
another version of Pillow can make thumbnails with another hash.

`[task_options]` has `class_names` for `photo-classes`, and `preset`, which selects a Vision Transformer. `depth`,
`image_size` and `patch_size` override the preset, and `batch_size` and `epoch_count` the recipe.
`learning_rate` selects AdamW at that rate.

| Preset | Parameters | `image_size`, `patch_size` | Base rate, a fifth for `photo-classes` |
|---|---|---|---|
| `micro`, for trials | 0.15M | 32, 4 | 0.002 |
| `mini`, the default | 3.1M | 64, 8 | 0.001 |
| `tiny` | 5.7M | 64, 8 | 0.0007 |
| `small` | 23M | 128, 16 | 0.0004 |
| `base` | 91M | 128, 16 | 0.0002 |
| `large` | 199M | 128, 16 | 0.0001 |

Only `micro` and `mini` have been run in long chains.

#### Pretrained models

`photo-classes` can instead fine-tune an image model of timm or transformers, as
[examples/pretrained.toml](../examples/pretrained.toml) does. Name it in `pretrained_model`, or give a local directory
as `checkpoint`. Only the operator contacts the hub, and models that need remote code are refused.

| Task option | Default | Meaning |
|---|---|---|
| `image_size` | The model's | Position embeddings are resampled to it. |
| `trainable_modules`, `lora_rank` | The top blocks | What to train. The output layer is always trained, and a distilled model's other one starts at zero. MobileNet and BiT of transformers support no adapters. |
| `learning_rate` | The recipe's, or 0.001 for LoRA | Selects AdamW at that rate. |
| `view_count` | 1 | Fixed variants of each photo, the first of which is the photo itself. 0 shifts it anew in each step, without the cache. |

**Every machine needs the extra `timm` or `transformers`, and `peft` for LoRA.** Add them to the
install command, as in `'WHEEL[heic,timm,peft]'`, because timm fails if torch and
torchvision come from different indexes.

### Pinning

The ledger records the SHA-256 of the file, but the network never serves it. Publish it yourself, so that contributors can
read it before they run it:

    mirelay contribute DATA --task regression.py

A file with another hash is not run, so any edit beyond line endings or a byte order mark needs a new network.
`task = "module:attribute"` pins an installed module instead.

A task that a network of 0.1.0 pins runs unchanged, with only the abilities of that release. Its model is not refused for shared
memory or for writes to parameters: such tensors train separately, and writes during evaluation or to frozen parameters are discarded.
If the result of `compute_losses` has no gradient, validators differentiate `create_training_loss`. Without that either, they
see only the losses, and refuse more honest turns on skewed data.

The pin also covers the Python sources that `import` statements reach in the task's own package, and in modules that the operator has
outside `site-packages`. If the task changes `sys.path`, they are checked after it has loaded, so change it by then.
Networks that were created without those hashes keep their pin of one file.

**Other libraries and downloads are not pinned, and the code runs with the user's full permissions.** Download by a commit or a
hash, as [the example](../examples/distilgpt2/text_task.py) does.

### Checkpoints

`checkpoint = "model.safetensors"` in the specification replaces the random initial weights. The file must have exactly the
tensors of `state_dict()`, in any floating-point precision. Contributors download the weights from the network, so
`create_model` should only build the architecture.

If the model is or contains one of transformers, `checkpoint` may be the file or directory of `save_pretrained`, or
`pretrained_model` may name it on the Hugging Face Hub. The task's LoRA adapters start new. Merge a saved adapter first.

`network init` tests the checkpoint on `training_data`, and refuses it in two cases:

- Its own library computes other outputs than the task's model. A custom task's preprocessing is not checked.
- A classifier is far more accurate with its `class_names` in another order.

### When the gate refuses honest turns

The network reports `gate_refusals` after 12 consecutive refusals of at least two accounts, or
32 among the last 128 verdicts, of at least three. For the latter, an account counts at most three times, plus three for each of its accepted turns.
Assignment continues, so cheaters cannot stop the chain this way.

Lower the learning rate, and ask for collections that mix classes.
The report ends when enough turns pass, or when the recipe changes.

### Warnings

`network status` also reports these, which do not stop the chain:

| Code | Cause |
|---|---|
| `replica_unreachable`, `validator_offline` | That process is down or cut off. |
| `replica_lagging` | It has not stored an entry, or answered the leader, within 5 s. Stop no other replica. |
| `validator_misconfigured` | It cannot load the task or the secret data, fails its self-test or hangs. |
| `validator_failing` | It keeps taking an audit or another job without a verdict. Its log has the error. |
| `certificate_expiring`, `certificate_expired` | Fewer than 30 days remain. |
| `disk_low`, `disk_full`, `pool_low` | The disk or the pool lasts less than a day. |
| `ledger_diverged` | Replicas disagree. Restart the minority with their data directories moved aside. |
| `replacement_lost` | The ledger lacks the replacement of a replica that runs or has connected. Repeat it. |
| `rules_inactive` | An upgrade awaits `activate-rules`. |

### Mirrors

A newcomer downloads the model from the mirrors in order, then from the archive, and then from the replicas. The client
verifies every file by its hash, and skips a slow or lying mirror for 5 minutes. A mirror sees the client's address.

    mirelay mirror set https://cdn.example.org/relay https://s3.example.org/models

A mirror can be an HTTP cache with a replica as its origin, for `/v1/blobs/HASH` and `/v1/versions/N/weights/HASH`. It can
also be an S3-compatible store or a web server's directory, which this command fills:

    mirelay mirror publish s3://models/relay --invite INVITE --follow

The command needs the extra `s3`, and no key of the network. `AWS_ENDPOINT`, `AWS_ACCESS_KEY_ID` and
`AWS_SECRET_ACCESS_KEY` select the store, and a local MinIO also needs `AWS_ALLOW_HTTP=true`. The bucket must allow
anonymous downloads. The other `AWS_*` variables of obstore apply too. A refused deletion of old weights is only logged.
Only a file above 5 GB needs a multipart upload. For such a model, give the bucket a lifecycle rule that aborts incomplete ones.

### Archive

The archive consists of two stores, each a bucket or a directory, with a URL at which anyone can read it. Run this daily:

    mirelay mirror archive --keep 10000 \
        s3://models/relay --url https://s3.example.org/models/relay \
        /srv/relay --url https://archive.example.org/relay

It copies the frozen blobs and old versions to both stores, and reads each copy back. Only then do the replicas delete those versions. At least the newest 10,000
stay, and never fewer than 320, which validators read. An interrupted run resumes. Clients, validators and replicas read from either store.

Put the stores at different providers or sites, without an expiry rule. The command refuses two directories of one file system,
two buckets of one name, and a URL that also serves the other store. It cannot see whether two file systems share a disk, or two buckets a server.
If the second store is a bucket at another provider, set `SECOND_AWS_ENDPOINT`, `SECOND_AWS_ACCESS_KEY_ID` and so on. It then uses no `AWS_*` variable.

Every run repairs each store from the other. It checks the size of every archived file, and its hash too up to 10 GB per store.
Above that, it hashes another 30th of the files each day, or all of them with `--check-all`.

| Situation | What to do |
|---|---|
| A store is down. | Wait. The command exits with 1, and the replicas keep the newer versions. |
| A store is lost, or is to move. | Run the command now, with the other store and a new one. Delete an old store only after it exits with 0. |
| The archive has one store, from release 0.3.0 or earlier. | Run the command now, with that store and a new one. |
| Both stores lack a file, and no mirror supplies it. | The command lists such files, archives nothing more and exits with 1. Copy each to its path in either store, or pass `--accept-data-loss`. An outage of either store never counts as a loss. A mirror or an earlier store that fails for 30 s is named: keep it, and once it answers, add it with `mirror set` and repeat the command. |

The chain advances while both stores are down or damaged. After a revert to a version in or near it, a validator waits about 30 s for each
gap of up to 128 versions. Until it restarts, it then compares turns only with the ancestors after the last gap, and with the undone versions
that it could read. `network revert` refuses an archived version that no replica can rebuild. A backup only warns of a missing checkpoint of an
undone revert. Exports of archived versions need the archive too.

A slow archive counts as damaged, and the validator logs `Skipping the archived version`. Each archived version may take 1 s, plus 1 s for
every 10 MB of weights. Longer reads share a budget of 60 s, plus 8 s for every MB, which resets after 5 minutes without one.

The snapshot of the first unarchived version is the base of all later ones. A replica copies it from a peer, or else
from the archive, before it counts as recovered. An interrupted download resumes, unless the replica restarts. If neither has it, it serves the ledger and reports `repairing`.

### Damaged files

A replica replaces a corrupt or unreadable file by itself. Until then, a blob is in `data/store/damaged/` and does not count
as a copy. It returns from there if it reads correctly again. While the replica is `current`, you may empty that directory.
If no replica has a blob, copy it there from a backup or a mirror, with its hash as the name.

### Replacing a machine

    mirelay network replace replica 2 --host 192.0.2.7 --output new-replica-2
    mirelay network replace validator 0 --secret-data current-secret.json --output new-validator-0

The command revokes the old keys, updates the invite and writes a new directory. A replica keeps its address unless you give
another, but behind NAT it needs `--bind-host` again. Move the directory to its machine, where its
systemd unit expects it as `/var/lib/mirelay/replica-2` or `/var/lib/mirelay/validator-0`. Start it, and
take a backup. The other replicas must be a current majority, and an interrupted command can be repeated.
The next operator command deletes the temporary keys and secret data of a killed one. It must use the same operator directory or,
after `network init`, the same user account. The key of an unfinished replacement stays in `operator/`.

If a reboot interrupts it, the ledger may need the successor to elect a leader. The repeated command then writes the
directory, and exits with 1. Stop the old process, start a copy of the directory, and run the command once more.

Contributors, validators and other copies of `operator/` learn the new address by themselves, and refuse the old
certificate from then on. A client sends no request and takes no turn until a majority has answered it, and its commands say that
values may be outdated until then. A contributor who
was offline until all addresses had changed, or a validator that has lost its `data/` since, needs the new invite, or the new `replicas` in its `config.toml`.

### Backups

    mirelay backup create network/replica-0/config.toml /backups/mirelay
    mirelay backup verify /backups/mirelay

`create` runs beside a live replica, and copies only what is new. An interrupted run leaves the previous backup intact.
It never deletes a file, so start a new directory to shrink it. It refuses a log that has lost entries of the backup. If a
later leader replaced them, it keeps the old log as `replaced-log-*.sqlite`. It keeps a damaged one as
`damaged-log-*.sqlite`, and warns. `verify` and `restore` only read the backup.

`create` asks a majority for the newest entry, with the replica's TLS key. If none answers, or the backup lacks that entry, it
keeps the backup and exits with 1. `--offline` copies a stopped replica without that check, so never schedule it.

A backup has no keys and no archived versions, but it can have submissions that are not public.
`restore` needs a data directory without a log, and accepts the backup of any replica. If you run it as another user than the
replica's, change the owner of `data/` afterwards.

#### Disaster recovery

1. Stop every replica, validator and scheduled backup. Keep any disk that survived, because the newest log wins.
   To repeat a recovery from a better source, move aside every `data/` that has run since the first one.
2. Run `mirelay network reissue-keys`. It revokes all keys of replicas and validators, because the backup may lack revocations.
   It rewrites `replica-N/` and `validator-N/` beside `operator/`, and needs every replica's `config.toml`. To move a replica, first edit
   `host`, the ports and its own item of `replicas` in that file. Copy each directory to its machine, without `data/`.
3. Within 24 hours, run `mirelay backup restore /backups/mirelay CONFIG` for at least one replica. The others may be empty.
4. Start **all** replicas, and run `mirelay network accept-restore` with the operator directory of step 2. Contributors who saw a lost entry get
   `history_diverged` until they run `mirelay ledger accept-restore`.
5. Start the validators, and replace those whose directories step 2 lacked. Use a new directory for later backups.
6. Repeat your lost fundings, parameter changes, exclusions and rotations, and run `mirror archive` if you use it. A validator that lacks the dataset from before a
   lost rotation waits for its repetition.

`backup restore` and `replica --accept-data-loss` require step 2. `--keep-keys` skips it, for a replica whose peers have the ledger.
In a disaster recovery, it would make keys valid again that a lost entry revoked.

Every entry after the newest surviving log is lost, with its versions and pay, and the promises do not hold across the
restore. Lost vouchers can be redeemed again. Lost withdrawals return to the balances, but are paid only once.

After a restore or a reboot of most replicas, unredeemed vouchers of release 0.1.0 are refused, because a lost entry may have
published them. The refusal names a command, `mirelay network voucher AMOUNT --serial SERIAL`. Give its result only to the
person who had the old voucher. Disk snapshots of 0.1.0 look like its ordinary upgrade, so return to one only through `backup create`
and `backup restore`.

If the restore lost a move, `accept-restore` and a starting validator try the earlier addresses that they stored, and ask any replica that they reach. If they reach none,
delete `replicas.json` in each validator's `data/`, and copy `invite.txt` from the time of the backup into `operator/`. A contributor deletes `replicas.json` in the state
directory, and joins with that invite.

#### Two histories

A disk or backup that appears after a recovery can hold committed entries that the recovery lost. Started with current keys, its replica keeps them,
and stops voting and serving. `network status` names it, and `network accept-restore` refuses until you select one history:

- To keep the running one, stop that replica, move its `data/` aside, and start it.
- To return to the lost one, stop all replicas, copy it with `backup create --offline`, move every `data/` aside, and repeat the recovery.

After `--keep-keys`, the successor of a lost replacement ends its predecessor when it connects, because the peers then refuse the older keys until they
restart. Keep such machines off, because two of them stop the ledger. `network status` reports `replacement_lost`, and `network accept-restore` finds the successor and its history.

#### Damaged logs

If damaged logs have lost committed entries that no other log has, the replicas run but elect no leader, and
`mirelay network status` names them. Restore a backup that has those entries, or start each named replica once with
`--accept-data-loss`, which replaces step 3 of disaster recovery. The newest remaining log then wins.

A surviving log can end before the entry that let the replicas delete a blob:

| The blob belongs to | Result |
|---|---|
| A turn without a verdict | The turn is voided once all replicas run. If the status keeps saying `no peer supplies blob`, start that replica once with `--accept-data-loss --keep-keys`. |
| A version that was archived later | The replica downloads it from the URL in `data/archive-url`. If the status keeps naming it, copy the files in `v1/blobs/` of the archive to `data/store/blobs/`. |

#### A single replica

If its log is damaged or incomplete, it refuses to start, and names the last intact index. Restore a backup, or start it
once with `--accept-data-loss`. Either is step 3 of disaster recovery. If the cause was a read error that has ended, first move
`log.sqlite.damaged-1` and its `-wal` file back over the salvaged log, and delete `log.sqlite.loss`. A single replica cannot detect that its whole data
directory was rolled back. Follow disaster recovery without step 3.

### Retired rules

[Formats](../docs/formats.md#earlier-rules) describes the upgrade, and [rules 6](rules-6.md) what `ledger verify` checks in retired entries.
The `ledger verify` of the release that wrote them checks the rest. On a later export, it must stop only at the upgrade entry.

### Format 1

Release 0.1.0 stored only commands. The package `format1` is a frozen copy of its rules, which replays such
entries, so old logs, backups and exports keep their hashes. The first leader of a later release activates rules 2, which
voids the turns in training, and then upgrades those rules. If the owed standby fees
exceed that entry, entries of format 2 and rules 1 pay 4,096 of them at a time first.

## Simulation

### Behaviors

Each dishonest turn has its own account, which queues at a seeded version.

| Behavior | What the account does |
|---|---|
| `vanish` | Is killed at a random time of its turn |
| `never-download` | Polls, and ignores its call |
| `slow-link` | Trains honestly, over a fifth of the median link |
| `skip-self-check` | Submits the parent unchanged |
| `late-submission` | Lets its lease expire, and then submits |
| `never-ready` | Stays a member for as long as it can without a slot |
| `false-head`, `idle-heartbeats` | Claims readiness at once or after a turn's duration, and never submits |
| `senior-readiness` | The same, timed to get the first slot on a new head |
| `toggled-readiness` | Is ready only while it waits behind another member |
| `slow-upload` | Uploads the largest segment byte by byte |
| `fast-member`, `delaying-member` | Trains eight steps, and submits as early or as late as it may |
| A strategy's name, or `module:attribute` | Runs a cheating strategy in the stock client, self-check included, and submits at the end of its slot |
| `stall-and-withdraw`, `challenge-spam` and others | Abuses the protocol |

#### Light clients

Light clients hold tickets, poll and read, but never train. [queue.toml](../scenarios/queue.toml) and
[surge.toml](../scenarios/surge.toml) are examples.

| Key in `[light_clients]` | Meaning | Report field |
|---|---|---|
| `registered_count` | Accounts that exist before the first turn | |
| `online_count` | Those that poll | `performance.waiting` |
| `reads_per_second` | Reads by further clients | `performance.reads` |
| `surge` | All online clients reconnect, and some download the head | `performance.surge` |

### Real data

`--data PATH` names one dataset that the task can read. The seed splits it into the operator's two sets,
the test set, and one skewed **collection** for each contributor, who leaves after one turn. No example
has two owners. To use every collection, set `turn_count` above their number.

| Key in `[dataset]` | Default | Meaning |
|---|---|---|
| `is_split` | false | `PATH` already has `training`, `secret`, `test`, `cheaters` and `collections/*`, with any suffix. The seed only orders the collections. |
| `training_example_count`, `secret_example_count`, `test_example_count` | 2,048, 1,024, 4,096 | The unskewed sets |
| `cheater_example_count` | 1,024 | The collection that all cheaters share |
| `initial_training_seconds` | 20 turns | The limit for training version 0 |
| `collection_count` | all | Contributors |
| `min_collection_size`, `max_collection_size`, `size_exponent` | 100, 3,000, 1 | A bounded Pareto distribution. Exponent 0 is log-uniform. |
| `group_concentration` | 1 | The Dirichlet parameter of classes, or else of sources. Smaller values give more skew. |

Use one `--initial-model` directory for each seed and dataset. With real data, faults apply only to
replicas and validators.

### Further machines

`remote_replicas` gives the replicas' addresses, and `machines` maps each machine's name to its shares of
the run. Start any replica or validator that no machine lists yourself, from its directory in `network/`.
[full-size.toml](../scenarios/full-size.toml) is an example.

| Share | Runs |
|---|---|
| `replica-N`, `validator-N`, `honest-N` | That process |
| `scripted` | The cheaters and the vanishing contributors |
| `light` | An equal part of the light clients |
| `reference` | The ideal relay, which needs a processor as fast as the contributors' |

1. Synchronize the machines' clocks. The checker tolerates 0.5 s.
2. Run `mirelay simulate SCENARIO --directory run`, and leave it running.
3. When it asks, copy each `run/machines/NAME` to its machine. It contains that machine's keys.
4. There, run `mirelay simulate --machine NAME`, with `--data PATH` for a copy of a real dataset.
5. Copy each `NAME/results` back to `run/machines/NAME/results`.
6. Run `mirelay simulate --merge run --report report.json`.

### The report

Behaviors and training times come from the harness's own records.
report.py has every field.

| Field | Definition |
|---|---|
| `elapsed_s` | From the first assignment to the last verdict |
| `progress_efficiency` | The time in which the ideal relay reaches its halfway test loss, over the network's time. It is 0 if the network never does. `progress_targets` adds 25% and 100%. |
| `quality_gap` | The final scores of pooled training minus the network's, if every collection was offered |
| `initial_test_loss`, `final_test_loss`, `loss_curve` | Of the model that `model export` writes |
| `utilization` | The share of `elapsed_s` with a step that reached the surviving lineage |
| `handoff_gap_p50_s`, `_p95_s`, `_max_s` | From the last step of a surviving honest turn to the next one's first step on the head |
| `paid_contributors_per_hour` | Honest turns that earned a reward |
| `surviving_step_share` | The share of honest steps that are in the surviving lineage |
| `honest_forfeiture_count` | Of `honest_submission_count`, those rejected or overturned |
| `honest_lost_credits` | The sum of all credits that honest turns lost |
| `honest_dropped_turn_counts` | Honest turns that ended without a version, by reason |
| `honest_pace` | Honest versions per interval, without the first and the last tenth of them, and the longest gap between any two |
| `performance.wasted_upload_count` | Of `upload_count` honest uploads that started, those that gave no submission |
| `honest_penalized_turns` | Every honest turn that lost credits, was refused or was scaled down |
| `cheater_net_credits` | Cheaters' earnings minus their losses, without the behaviors that include real training |
| `behaviors` | Turns, outcomes and net credits of each behavior |
| `missed_behaviors` | Dishonest accounts that never had a turn, which flatters the run |
| `validator_cpu_share` | The validators' CPU time over that of the surviving steps |
| `max_audit_backlog` | The most turns that awaited an audit at once |
| `promise_violations`, `process_failures` | The checker's findings, and unexplained exits and tracebacks |

### The ideal relay

With `run_reference = true`, the harness afterwards relays the model without a network: one honest holder
at a time, with the same version 0, data and CPU speeds, lossless deltas and no handoff time. It trains in
float32 with the task's optimizer and a fixed schedule. `[reference]` overrides its `task_options`,
`step_count`, `turn_count` and `turn_seconds`.

A `[pooled]` table adds training on all collections on one machine;
[text.toml](../scenarios/real/text.toml) has both tables. Tune them on seeds that you do not report.

`--baselines DIRECTORY` stores both results, and reuses them for the same settings and `--initial-model`.
Reuse them only on an equally fast and idle machine.

### Peers

    mirelay simulate SCENARIO --data photos --initial-model model --report report.json
    python -m benchmarks.peers flare report.json --initial-model model --peer-directory peers

`benchmarks.peers` times NVIDIA FLARE's cyclic workflow (`flare`) or Flower's averaging (`flower`) to the
loss of `progress_efficiency`, with the run's recipe and data and without cheaters. `real_links_s` and
`real_loopback_s` time the framework itself, on Linux. `bound_links_s` and `bound_loopback_s` count only
training and transfers.

### The checker

The checker reads `ledger.jsonl` and `history/` as plain JSON, and shares no code with the ledger.

| Promise | Checks |
|---|---|
| 1 | Every acknowledged request and observed version is in the final ledger. Each live replica serves every version with the right hash. |
| 2 | The hash chain is intact. Each version is the only child of the previous head. Each submission signs the head as its parent, and at most one awaits the gate. Every change of a turn's state is legal. |
| 3 | No client sees a version decrease, and every read matches the final ledger. No request is applied twice, or although every attempt was refused. |
| 4 | A turn is rewarded once, after its window, audit and challenges. Ledger time stops without a majority. |
| 5 | Each turn closes once, with the right amounts. Only an exact check or an upheld challenge costs credits. A deferred deposit returns whole, and not early. No balance is negative, and credits enter and leave only by signed requests. |

It shows that versions can be rebuilt at the end, and not when each copy was fsynced.

### Independent check

Its recorder and checker follow the protocol, and import nothing from Mirelay. It runs five replicas,
three validators and six contributors. The load has readers, competing registrations and withdrawals, tickets,
challenges, payouts, reverts, and members that cheat, stall or ignore their slot. Two members submit on one parent, also across a leader change and a revert. A mirror alters every file.

1. Random faults overlap, and hit up to three replicas or four contributors at once.
2. During those faults, every server is upgraded to a release with another reward rule.
3. Old versions are archived. Then each disk is erased while the archive is offline.
4. A backup is restored to empty replicas. The network continues, and closes.

Before and after the restore, each isolated replica rebuilds every unarchived version. The checker derives every transfer
and deferral, and compares each reply with the ledger. It also alters the record once for each of its checks, and fails unless that check
detects it. Scripted pairs of devices drop out of one pipeline, before and during the faults, and a majority is paused during a window.

Its command `run-server-faults DIRECTORY` has only honest contributors, and faults only the servers and their links. Links are also
delayed by up to 1 s, limited to as little as 10 kB/s, or cut repeatedly, but one public link always keeps its bandwidth.
It fails if any turn loses a credit.

For separate machines, use its commands `create`, `observe` and `host`. Cut their power or links during steps 1 and 2,
and start `host` again. It needs the `s3` extra.
