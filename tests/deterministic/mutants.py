"""Builds that each lack one rule. They show that the simulation detects its absence."""

from unittest.mock import patch

from msgspec.structs import replace

from mirelay.consensus.messages import TransferRequest
from mirelay.consensus.node import RaftNode
from mirelay.ledger import machine
from mirelay.ledger.rules import (
    archives,
    assignment,
    confirmations,
    fees,
    settlement,
    turns,
    verdicts,
)
from mirelay.ledger.tables import ABSENT
from mirelay.protocol import commands, events
from mirelay.protocol.records import Outcome, TurnRole
from mirelay.replica import checkpoints
from mirelay.replica.append_filter import AppendFilter
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.snapshot_codec import StoredTable
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.leases import LeaseTable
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

    return [patch.object(LedgerClock, "advance", advance_clock)]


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


def ignore_disruptions():
    """Every expiry costs a fee."""
    return [patch.object(LeaseTable, "_find_disruption", lambda self, turn: None)]


def ignore_failed_repairs():
    return [patch.object(RaftNode, "record_failed_repair", lambda self: None)]


def pay_before_window_closes():
    def pay_due_turns(state, time_ms):
        return settlement.pay_due_turns(state, time_ms + 300)

    return [patch.object(machine, "pay_due_turns", pay_due_turns)]


def forfeit_on_one_test():
    return [patch.object(commands, "EXACT_FINDING_CODES", commands.EXACT_FINDING_CODES | {"harm"})]


def confirm_own_findings():
    return [patch.object(confirmations, "can_confirm", lambda *arguments: True)]


def start_window_at_proposal():
    return [patch.object(LedgerClock, "skip_until", lambda self, now_ms: None)]


def refund_rejected_turns():
    def close_turn(state, turn, outcome, *arguments, forfeited=0):
        forfeited = 0 if outcome is Outcome.REJECTED else forfeited
        return settlement.close_turn(state, turn, outcome, *arguments, forfeited=forfeited)

    return [patch.object(verdicts, "close_turn", close_turn)]


def accept_sibling_versions():
    """A holder keeps the parent of its assignment, and its version is appended to the new head."""

    def promote_successor(state):
        return [
            replace(event, parent_version=state.turns[event.turn_id].parent_version)
            for event in assignment.promote_successor(state)
        ]

    return [patch.object(machine, "promote_successor", promote_successor)]


def promote_during_gate():
    """The successor becomes a second holder before the verdict on the first."""

    def promote_successor(state):
        match state.pending_turns:
            case [holder, successor, *_] if holder.submission and successor.due_ms is None:
                times_ms = (holder.due_ms, holder.deadline_ms)
                role, version = TurnRole.HOLDER, state.head.version
                return [events.RoleChanged(successor.turn_id, role, version, *times_ms)]
        return assignment.promote_successor(state)

    return [patch.object(machine, "promote_successor", promote_successor)]


def charge_time_as_successor():
    def compute_fee(state, turn):
        return fees.compute_fee(state, replace(turn, promoted_ms=turn.assigned_ms))

    return [patch.object(turns, "compute_fee", compute_fee)]


def ignore_pipeline_depth():
    def find_assignment_blocker(state):
        return state.pause_reason

    return [
        patch.object(assignment, "find_assignment_blocker", find_assignment_blocker),
        patch.object(Scheduler, "_has_free_slot", lambda self: not self._state.pause_reason),
    ]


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
        ignore_disruptions,
        ignore_failed_repairs,
        pay_before_window_closes,
        forfeit_on_one_test,
        confirm_own_findings,
        start_window_at_proposal,
        refund_rejected_turns,
        accept_sibling_versions,
        promote_during_gate,
        charge_time_as_successor,
        ignore_pipeline_depth,
        keep_released_blobs,
        ignore_peer_releases,
        release_every_name,
        report_lost_blobs_as_released,
        release_before_durable_commit,
        archive_open_turns,
        *SNAPSHOT_MUTANTS,
    )
}
