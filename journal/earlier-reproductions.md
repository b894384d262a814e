# Reproductions that no longer reach their case

114 reproductions were written for 0.2.0 and 0.3.0. At b5408f5b, 50 of them stopped before their trigger, mostly because an interface had changed. Two bugs had
already come back after their tests were deleted, so each of the 50 was matched, by reading, with a test of today or with a mechanism that is gone. None was ported.

| Reproduction | Bug | Covered by, in `tests/` |
|---|---|---|
| `deposit_above_announced_amount` | [F35](bugs/F35-deposit-above-announced.md) | `contributor/test_first_ticket.py` |
| `loss_limit_ignores_unconfirmed_refusals`, `loss_limit_reset_by_older_payment`, `alternating_losses_stop_contribute` | [F34](bugs/F34-loss-limit.md) | `contributor/test_loss_limit.py`. Fees and the second test of a refusal are gone. |
| `refused_turn_receipt_promises_reward` | [F54](bugs/F54-refused-receipt.md) | A refusal closes the turn. `ledger/test_receipts.py` covers a deferred one. |
| `unseen_turn_has_no_receipt` | [F55](bugs/F55-unseen-turn.md) | `contributor/test_first_ticket.py` |
| `copy_in_two_classes_trained_twice` | [F60](bugs/F60-copy-in-two-classes.md) | `tasks/test_private_files.py` |
| `nan_secret_row_discards_initial_training` | [F56](bugs/F56-nan-in-secret-data.md) | `operator/test_secret_check.py` |
| `recalibrate_enables_label_counts` | [F59](bugs/F59-recalibrate-overwrites-label-counts.md) | `operator/test_running_changes.py::test_measurement_keeps_empty_label_counts` |
| `renamed_directory_keeps_deleted_thumbnails` | [F97](bugs/F97-renamed-directory-index.md) | `tasks/test_private_files.py` |
| `rotate_secret_crashes_validators` | [F78](bugs/F78-rotation-crashes-validators.md) | `operator/test_rotation.py` |
| `too_few_examples_join_queue` | [F95](bugs/F95-data-refused-after-queue.md) | `contributor/test_first_ticket.py` |
| `checkpoint_fsync_blocks_heartbeats` | [F41](bugs/F41-checkpoint-fsync-blocks-heartbeats.md) | `client/test_slow_paths.py` |
| `false_seen_time_charges_others` | [F40](bugs/F40-false-seen-time.md) | Fees and `seen_time_ms` are gone. |
| `voucher_paid_twice`, `keyless_voucher_redeemed_by_other_account` | [F22](bugs/F22-keyless-vouchers.md) | `end_to_end/test_lost_entries.py`, `releases/test_restored_vouchers.py` |
| `audits_starve_challenge` | [F16](bugs/F16-audits-starve-challenge.md) | `scheduling/test_job_order.py` |
| `confirmation_timeout_waits_for_window_tick` | [F89](bugs/F89-timeouts-on-an-idle-ledger.md) | `validator/test_idle_ledger.py`, `ledger/test_deadlines.py` |
| `deep_revert_empties_copy_detector` | [F66](bugs/F66-deep-revert.md) | `validator/test_audits.py::test_old_deltas_are_not_paid_after_a_deep_revert` |
| `failing_confirmation_blocks_audits` | [F81](bugs/F81-failing-confirmation.md) | `scheduling/test_job_order.py` |
| `free_challenge_cancels_reward_after_close` | [F15](bugs/F15-free-challenge-after-close.md) | `ledger/test_overdue_challenges.py` |
| `gate_during_revert_refuses_honest_retraining` | [F43](bugs/F43-gate-during-revert.md) | The gate's record of followed versions is gone. `validator/test_undone_copies.py` lets an author train again. |
| `unusable_gate_timeout_is_accepted` | [F82](bugs/F82-unusable-gate-timeout.md) | `operator/test_running_changes.py`, `ledger/test_refusal_rates.py` |
| `accept_data_loss_never_serves` | [F05](bugs/F05-accepted-loss-never-serves.md) | `replica/test_log_loss.py` |
| `older_backup_overwrites_salvaged_log` | [F03](bugs/F03-backup-beats-salvaged-log.md) | `replica/test_log_loss.py` |
| `replacement_after_restore_revokes_nothing`, `validator_replacement_after_restore_keeps_certificate` | [F02](bugs/F02-reissued-generation.md) | `end_to_end/test_revocation.py` |
| `restore_after_replacing_all_replicas_is_unusable` | [F77](bugs/F77-restore-before-all-replacements.md) | `end_to_end/test_revocation.py` |
| `accept_restore_does_not_hold_payouts` | [F14](bugs/F14-accepted-rollback.md) | The hold is gone: every export subtracts the paid rows. `end_to_end/test_payouts.py` |
| `catching_up_survivor_blocks_recovery` | [F06](bugs/F06-catching-up-survivor.md) | `replica/test_log_loss.py` |
| `emptied_replica_votes_without_base_checkpoint` | [F08](bugs/F08-vote-without-base-checkpoint.md) | `end_to_end/test_base_checkpoints.py` |
| `key_backup_is_trained_on` | [F24](bugs/F24-key-backup-trained.md) | `tasks/test_private_files.py` |
| `lost_requests_replay_after_restore` | [F21](bugs/F21-replay-after-restore.md) | `end_to_end/test_lost_entries.py` |
| `payouts_accept_other_networks_file` | [F13](bugs/F13-foreign-payout-file.md) | `operator/test_payout_files.py::test_ambiguous_or_altered_file_is_refused` |
| `replace_validator_accepts_wrong_secret` | [F80](bugs/F80-replacement-with-wrong-secret.md) | `operator/test_rotation.py` |
| `revoked_certificate_alters_payouts` | [F20](bugs/F20-revoked-server-certificate.md) | `end_to_end/test_revocation.py` |
| `stale_log_page_is_served` | [F50](bugs/F50-stale-log-page.md) | `consensus/test_log_file_faults.py` |
| `successors_block_holder_upload` | [F27](bugs/F27-successors-block-upload.md) | **It had no test.** `replica/serving/test_quota_routes.py::test_exhausted_upload_chunks_leave_one_for_each_turn` is new, and fails without the fix. |
| `hung_leader_disk_stops_commits` | [F29](bugs/F29-leader-without-commits.md) | `consensus/test_commit_timer.py` |
| `archive_success_on_empty_store` | [F53](bugs/F53-archive-on-empty-store.md) | `end_to_end/test_archive_damage.py` |
| `backup_lacks_archive_boundary` | [F04](bugs/F04-backup-at-archive-boundary.md) | `end_to_end/test_base_checkpoints.py` |
| `check_all_hangs_on_damage` | [F88](bugs/F88-check-all-stops-at-damage.md) | `end_to_end/test_archive_damage.py` |
| `secret_photos_change_hash` | [F93](bugs/F93-secret-photos-change-hash.md) | `operator/test_format1_photos.py` |
| `slow_archive_blocks_newcomers` | [F73](bugs/F73-slow-archive.md) | `end_to_end/test_rebuild_faults.py` |
| `unarchived_export_needs_archive` | [F91](bugs/F91-unarchived-export.md) | `client/test_synchronizer_faults.py` |
| `copy_passes_after_validator_restart` | [F65](bugs/F65-copy-after-a-start.md) | `validator/test_copy_flows.py`, `validator/test_gate_memory.py` |
| `ordinary_backdoor_challenge_is_dismissed` | [F67](bugs/F67-ordinary-backdoor.md) | `validation/test_backdoors.py`. A backdoor with a small margin is still an expected failure. |
| `scaled_down_training_earns_full_pay` | [F63](bugs/F63-scale-of-pay.md) | `validation/test_incentives.py`, `ledger/test_pay_history.py` |
| `three_refusals_disable_copy_limit` | [F64](bugs/F64-limit-on-copies.md) | The test for reused examples is gone, so reuse is paid without any refusal. That is an expected failure in `validation/test_incentives.py`. |
| `undone_deltas_are_paid_twice` | [F62](bugs/F62-undone-deltas.md) | `validator/test_copy_flows.py::test_undone_delta_is_paid_once`, `validator/test_audits.py` |

A script compared every test that a bug's entry names with the repository. 109 entries named a test that had been moved or removed. Each now has the new path, or
the commit that removed it. Most went with fees, the ordered turn, `recalibrate` or the state of payouts.
