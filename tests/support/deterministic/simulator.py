import json
from pathlib import Path

from tests.deterministic.mutants import HANDOVER_MUTANTS, MUTANTS, SNAPSHOT_MUTANTS
from tests.deterministic.simulator import run_seed

EXPECTED_VIOLATIONS = {
    "disable_blob_gating": "not_durable",
    "disable_acknowledgment_limit": "no_progress",
    "count_time_without_quorum": "fast_clock",
    "assume_leader_lease": "false_divergence",
    "count_time_of_handover": "fast_clock",
    "disable_recovery": "fork",
    "serve_before_catching_up": "stale_read",
    "ignore_failed_repairs": "no_progress",
    "pay_before_window_closes": "early_payment",
    "forfeit_on_one_test": "honest_loss",
    "forfeit_on_evidence": "wrong_outcome",
    "record_unscaled_hash": "lineage",
    "confirm_own_findings": "wrong_forfeit",
    "start_window_at_proposal": "short_window",
    "refund_rejected_turns": "wrong_settlement",
    "skip_parent_check": "unsigned_parent",
    "skip_parent_hash_check": "unsigned_parent",
    "submit_during_gate": "second_submission",
    "keep_turns_after_revert": "invariant",
    "forget_reverted_inverses": "wrong_undo",
    "skip_slot_check": "wrong_slot",
    "overtake_strict_barriers": "overtaken_barrier",
    "keep_stalling_members": "no_progress",
    "charge_abandoned_turns": "honest_loss",
    "release_deposit_early": "early_release",
    "count_voided_turns": "wrong_deferral",
    "skip_deferrals": "wrong_deferral",
    "keep_result_across_heads": "invalid_submission",
    "skip_step_after_rebase": "untrained_parent",
    "ignore_pipeline_depth": "wrong_transition",
    "upgrade_without_majority": "early_upgrade",
    "end_slots_immediately": "starvation",
    "keep_released_blobs": "no_progress",
    "ignore_peer_releases": "no_progress",
    "release_every_name": "collected_blob",
    "report_lost_blobs_as_released": "not_durable",
    "release_before_durable_commit": "collected_blob",
    "archive_open_turns": "unnamed_blob",
    "snapshot_inventory_names": "unnamed_blob",
    "ignore_restored_names": "unnamed_blob",
    "collect_restored_blobs": "collected_blob",
    "omit_snapshot_deletions": "wrong_snapshot",
}
MUTANT_SCHEDULES = {
    "upgrade_without_majority": "rules_upgrade",
    "end_slots_immediately": "hostile_members",
    "forget_reverted_inverses": "frequent_undos",
}
# With the mixed faults, this mutant nearly always stops the ledger before it loses a copy.
MUTANT_FAULTS = {"report_lost_blobs_as_released": "old_blobs"}
# Tried first, only for speed. `python -m tests.deterministic.first_seeds` rewrites the file.
FIRST_SEEDS_PATH = Path(__file__).parents[2] / "deterministic/first_seeds.json"
FIRST_SEEDS = json.loads(FIRST_SEEDS_PATH.read_bytes())


def find_detecting_seed(mutant):
    needs_snapshots = MUTANTS[mutant] in SNAPSHOT_MUTANTS
    fault_name = (
        "planned_stop" if MUTANTS[mutant] in HANDOVER_MUTANTS else MUTANT_FAULTS.get(mutant)
    )
    for seed in sorted(range(1000), key=lambda seed: seed != FIRST_SEEDS.get(mutant)):
        result = run_seed(
            seed,
            mutant,
            has_frequent_snapshots=needs_snapshots,
            fault_name=fault_name,
            schedule=MUTANT_SCHEDULES.get(mutant),
        )
        if result.violation_kind == EXPECTED_VIOLATIONS[mutant]:
            return seed
    return None
