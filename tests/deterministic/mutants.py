"""Builds that each lack one rule. They show that the simulation detects its absence."""

from functools import partial
from itertools import takewhile
from unittest.mock import patch

from msgspec.structs import replace

from mirelay.consensus.messages import TransferRequest
from mirelay.consensus.node import RaftNode
from mirelay.contributor.turn_machine import Phase, TurnMachine
from mirelay.ledger import machine
from mirelay.ledger.rules import (
    abandonment,
    archives,
    assignment,
    confirmations,
    review,
    settlement,
    turns,
    undoing,
    verdicts,
)
from mirelay.ledger.tables import ABSENT
from mirelay.protocol import commands, events
from mirelay.protocol.records import Outcome
from mirelay.replica import checkpoints
from mirelay.replica.append_filter import AppendFilter
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.snapshot_codec import StoredTable
from mirelay.replica.rules_support import RulesSupport
from mirelay.scheduling import admission, slots
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.scheduler import Scheduler
from tests.deterministic import process


def disable_blob_gating():
    """Followers append and acknowledge first, and fetch the blobs afterwards."""
    return [
        patch.object(AppendFilter, "truncate_request", lambda self, request, last_index: request),
        *disable_acknowledgment_limit(),
    ]


def disable_acknowledgment_limit():
    return [patch.object(BlobInventory, "acknowledgment_limit", None)]


def count_time_without_quorum():
    def advance_clock(self, quorum_contact_ms, **conditions):
        self.time_ms += max(quorum_contact_ms - self._contact_ms, 0)
        self._contact_ms = max(quorum_contact_ms, self._contact_ms)

    return [patch.object(LedgerClock, "advance_time", advance_clock)]


def assume_leader_lease():
    """A leader presumes that it has no successor for an election timeout after a quorum contact."""
    refuse_lost_checkpoint = checkpoints.refuse_lost_checkpoint

    def refuse_within_lease(core, checkpoint, arrival_ms):
        refuse_lost_checkpoint(core, checkpoint, arrival_ms - 700)

    return [patch.object(checkpoints, "refuse_lost_checkpoint", refuse_within_lease)]


def count_time_of_handover():
    """The successor's ledger time includes the time since the transfer request."""
    receive_message, update_proposer = ReplicaCore.receive_message, ReplicaCore._update_proposer
    request_times_ms = {}

    def record_request_time(self, message, now_ms):
        if isinstance(message, TransferRequest):
            request_times_ms[self] = now_ms
        receive_message(self, message, now_ms)

    def add_handover_time(self, now_ms):
        outcomes = update_proposer(self, now_ms)
        if self.proposer is not None:
            self.proposer.scheduler.clock.time_ms += now_ms - request_times_ms.pop(self, now_ms)
        return outcomes

    return [
        patch.object(ReplicaCore, "receive_message", record_request_time),
        patch.object(ReplicaCore, "_update_proposer", add_handover_time),
    ]


def disable_recovery():
    return [patch.object(process, "is_state_current", lambda hard_state, write_id: True)]


def serve_before_catching_up():
    def has_caught_up(self):
        return self.node.is_active and self.applied_index >= max(self.node.commit_index, 1)

    return [patch.object(ReplicaCore, "_has_caught_up", has_caught_up)]


def ignore_failed_repairs():
    return [patch.object(RaftNode, "record_failed_repair", lambda self: None)]


def pay_before_window_closes():
    """The ledger's own invariant compares a payment with the event's `window_end_ms`."""
    report_gate = verdicts.report_gate

    def shorten_window(*arguments):
        return [
            replace(event, window_end_ms=event.window_end_ms - 300)
            if isinstance(event, events.VersionAccepted)
            else event
            for event in report_gate(*arguments)
        ]

    return [patch.object(verdicts, "report_gate", shorten_window)]


def release_deposit_early():
    def close_due_turns(state, time_ms):
        early_events = settlement.close_due_turns(state, time_ms + 300)
        outcomes = {item.outcome for item in early_events if isinstance(item, events.TurnClosed)}
        return settlement.close_due_turns(state, time_ms) if "paid" in outcomes else early_events

    return [patch.object(machine, "close_due_turns", close_due_turns)]


def forfeit_on_one_test():
    return [patch.object(commands, "EXACT_FINDING_CODES", commands.EXACT_FINDING_CODES | {"harm"})]


def forfeit_on_evidence():
    return [patch.object(review, "can_forfeit", lambda *arguments: True)]


def record_unscaled_hash():
    report_gate = verdicts.report_gate

    def replace_hash(state, validator_index, report):
        submission = state.get_turn(report.turn_id).submission
        return [
            replace(event, weights_hash=submission.weights_hash)
            if isinstance(event, events.VersionAccepted)
            else event
            for event in report_gate(state, validator_index, report)
        ]

    return [patch.object(verdicts, "report_gate", replace_hash)]


def confirm_own_findings():
    return [patch.object(confirmations, "can_confirm", lambda *arguments: True)]


def start_window_at_proposal():
    return [patch.object(LedgerClock, "skip_until", lambda self, now_ms: None)]


def refund_rejected_turns():
    def close_turn(state, turn, outcome, *arguments, forfeited=0):
        forfeited = 0 if outcome is Outcome.REJECTED else forfeited
        return settlement.close_turn(state, turn, outcome, *arguments, forfeited=forfeited)

    return [patch.object(verdicts, "close_turn", close_turn)]


def skip_parent_check():
    return [patch.object(turns, "require_head", lambda *arguments: None)]


def skip_parent_hash_check():
    require_head = turns.require_head
    return [patch.object(turns, "require_head", lambda *arguments: require_head(*arguments[:2]))]


def submit_during_gate():
    """A second member submits before the verdict on the first."""
    return [
        patch.object(module, "find_submission_blocker", lambda state: None)
        for module in (turns, slots)
    ]


def keep_turns_after_revert():
    """A submission then becomes a sibling of the version that the revert appends."""
    restore_version = undoing._restore_version
    return [
        patch.object(
            undoing, "_restore_version", lambda *arguments: restore_version(*arguments)[:1]
        )
    ]


def forget_reverted_inverses():
    return [patch.object(undoing, "_list_lost_undos", lambda state, version: [])]


def skip_slot_check():
    return [patch.object(Scheduler, "authorize_submission", lambda self, turn_id: None)]


def overtake_strict_barriers():
    return [patch("mirelay.replica.proposer.is_strict_barrier", lambda payload: False)]


def keep_stalling_members():
    return [patch.object(slots.SlotTable, "find_expired_turns", lambda self: [])]


def charge_abandoned_turns():
    return [patch.object(abandonment, "close_turn", partial(settlement.close_turn, forfeited=1))]


def count_voided_turns():
    def count_earlier_failures(state, turn):
        earlier_turns = reversed(state.list_recent_turns(turn.account_id, 16)[:-1])
        return len(list(takewhile(lambda item: item.version is None, earlier_turns)))

    return [patch.object(abandonment, "_count_earlier_failures", count_earlier_failures)]


def skip_deferrals():
    return [patch.object(abandonment, "_count_earlier_failures", lambda state, turn: 0)]


def keep_result_across_heads():
    record_reply = TurnMachine.record_reply

    def keep_result(self, now_ms, reply):
        result = self._saved_result if self.phase is Phase.DELIVERING else None
        record_reply(self, now_ms, reply)
        if result is not None:
            self._result, self._saved_result, self.phase = result, result, Phase.DELIVERING

    return [patch.object(TurnMachine, "record_reply", keep_result)]


def skip_step_after_rebase():
    plan_training = TurnMachine._plan_training

    def count_earlier_step(self, pacer, now_ms):
        if self._trained_version is not None:
            self._trained_version = self._base_version
        plan_training(self, pacer, now_ms)

    return [patch.object(TurnMachine, "_plan_training", count_earlier_step)]


def ignore_pipeline_depth():
    return [
        patch.object(module, "find_assignment_blocker", lambda state: state.pause_reason)
        for module in (assignment, admission)
    ]


def upgrade_without_majority():
    return [patch.object(RulesSupport, "has_majority_support", lambda self, rules_version: True)]


def end_slots_immediately():
    """Faster members then overtake a ready honest one."""
    return [patch.object(slots.SlotTable, "_has_slot_elapsed", lambda self, turn_id: True)]


def snapshot_inventory_names():
    """A snapshot takes its blob names from the inventory, which lacks unwritten entries."""
    get_applied_state = ReplicaCore.get_applied_state

    def get_state_with_inventory_names(self):
        state = get_applied_state(self)
        submission_names = {
            turn_id: [name for name in names if name.blob.hash in self.inventory._named]
            for turn_id, names in state.retention.submission_names.items()
        }
        return replace(state, retention=replace(state.retention, submission_names=submission_names))

    return [patch.object(ReplicaCore, "get_applied_state", get_state_with_inventory_names)]


def keep_released_blobs():
    return [patch.object(BlobInventory, "schedule_releases", lambda self, index, names: None)]


def ignore_peer_releases():
    return [patch.object(BlobInventory, "record_peer_release", lambda *arguments: None)]


def release_every_name():
    """The end of one turn releases a blob that another turn or a version also names."""
    remove_name = BlobInventory._remove_name

    def remove_all_names(self, name):
        for item in self._named.get(name.blob.hash, ()):
            remove_name(self, item)

    return [patch.object(BlobInventory, "_remove_name", remove_all_names)]


def report_lost_blobs_as_released():
    return [patch.object(BlobInventory, "get_release_index", lambda self, blob_hash: 10**9)]


def release_before_durable_commit():
    def settle_blobs(self):
        self.inventory.settle_entries(min(self.applied_index, self.node._state.log.durable_index))
        self._update_acknowledgment_limit()

    return [patch.object(ReplicaCore, "_settle_blobs", settle_blobs)]


def archive_open_turns():
    return [patch.object(archives, "get_archive_limit", lambda version, open_turns: version)]


def ignore_restored_names():
    return [patch.object(BlobInventory, "restore_names", lambda self, index, names: None)]


def collect_restored_blobs():
    """The restored inventory has every name, but also lists every stored blob as unnamed."""
    restore_state = ReplicaCore._restore_state

    def restore_as_unnamed(self, restored):
        unnamed_hashes = dict(self.inventory._unnamed_hashes)
        restore_state(self, restored)
        self.inventory._unnamed_hashes = unnamed_hashes

    return [patch.object(ReplicaCore, "_restore_state", restore_as_unnamed)]


def omit_snapshot_deletions():
    """The deletion of a balance stays in memory, and never reaches the snapshot."""
    encode_changes = StoredTable.encode_changes

    def encode_assignments(self):
        values, changes = encode_changes(self), self._encoded_changes
        if not self._prefix.startswith(b"Balances"):
            return values
        self._encoded_changes = {key: item for key, item in changes.items() if item is not ABSENT}
        return {key: value for key, value in values.items() if value is not None}

    return [patch.object(StoredTable, "encode_changes", encode_assignments)]


HANDOVER_MUTANTS = (assume_leader_lease, count_time_of_handover)
SNAPSHOT_MUTANTS = (
    snapshot_inventory_names,
    ignore_restored_names,
    collect_restored_blobs,
    omit_snapshot_deletions,
)
MUTANTS = {
    mutant.__name__: mutant
    for mutant in (
        disable_blob_gating,
        disable_acknowledgment_limit,
        count_time_without_quorum,
        *HANDOVER_MUTANTS,
        disable_recovery,
        serve_before_catching_up,
        ignore_failed_repairs,
        pay_before_window_closes,
        forfeit_on_one_test,
        forfeit_on_evidence,
        record_unscaled_hash,
        confirm_own_findings,
        start_window_at_proposal,
        refund_rejected_turns,
        skip_parent_check,
        skip_parent_hash_check,
        submit_during_gate,
        keep_turns_after_revert,
        forget_reverted_inverses,
        skip_slot_check,
        overtake_strict_barriers,
        keep_stalling_members,
        charge_abandoned_turns,
        release_deposit_early,
        count_voided_turns,
        skip_deferrals,
        keep_result_across_heads,
        skip_step_after_rebase,
        ignore_pipeline_depth,
        upgrade_without_majority,
        end_slots_immediately,
        keep_released_blobs,
        ignore_peer_releases,
        release_every_name,
        report_lost_blobs_as_released,
        release_before_durable_commit,
        archive_open_turns,
        *SNAPSHOT_MUTANTS,
    )
}
