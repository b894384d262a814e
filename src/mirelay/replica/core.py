"""A replica without I/O: consensus, ledger, scheduler and the rules for blobs.

The host delivers time, peer messages and requests, then calls `advance_time` and carries out the
effects. The process runtime and the deterministic simulator are both such hosts.
"""

import contextlib
import itertools
import random
from collections.abc import Iterable
from dataclasses import dataclass
from typing import cast

import msgspec
from msgspec.structs import replace

from mirelay.consensus.errors import HistoryConflictError
from mirelay.consensus.log import LogWrite
from mirelay.consensus.messages import (
    AppendReply,
    AppendRequest,
    Entry,
    HealthReport,
    Message,
    TransferRequest,
)
from mirelay.consensus.node import RaftNode
from mirelay.consensus.peers import PeerDirectory
from mirelay.ledger.books import LedgerInvariantError
from mirelay.ledger.machine import Ledger
from mirelay.ledger.state import LedgerState
from mirelay.ledger.tables import AppendOnlyList, Table
from mirelay.protocol import rules_versions
from mirelay.protocol.entries import LedgerEntry, decode_body, encode_entry_json
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Member, Role
from mirelay.protocol.node_config import Peer
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import BlobReference
from mirelay.replica.append_filter import AppendFilter
from mirelay.replica.blobs.abandonment import BlobAbandonment
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.blobs.retention import BlobRetention, list_entry_names
from mirelay.replica.entry_reader import EntryReader, read_genesis_entry
from mirelay.replica.handover import Handover, HandoverPolicy
from mirelay.replica.health_monitor import HealthMonitor
from mirelay.replica.log_entries import (
    iterate_operations,
)
from mirelay.replica.proposer import Proposer, RequestOutcome
from mirelay.scheduling.job_durations import measure_version_gap_ms

# Bounds the time of one `advance_time`, so that a long replay does not delay consensus messages.
_MAX_APPLIED_COMMANDS = 64
# Under older rules, a peer may run a release that closes the connection after an unknown message.
_HANDOVER_RULES_VERSION = 2
_MAX_UNREADY_LEADER_MS = 1000  # From a new leader's first commit until it takes requests.
_MAX_ENTRY_PAGE_BYTES = 1024 * 1024
# A follower reports no progress while it hashes and syncs a segment at this rate.
_MIN_SYNCED_BYTES_PER_MS = 20_000


@dataclass(slots=True)
class Effects:
    write: LogWrite | None  # Store it, then call `node.complete_write`.
    messages: list[Message]
    entries: list[LedgerEntry]  # Newly applied.
    outcomes: list[RequestOutcome]
    handover: Handover | None  # Newly started.


class AppliedState(msgspec.Struct):
    """Everything that a replica derives from the log through `ledger_state.index`."""

    ledger_state: LedgerState
    retention: BlobRetention
    entry_hashes: AppendOnlyList[str] = msgspec.field(default_factory=AppendOnlyList)
    # By index, the bodies that the log does not store: those of format 1, and of each `Rejoin`.
    derived_bodies: Table[int, bytes] = msgspec.field(default_factory=Table)


class ReplicaCore:
    def __init__(
        self,
        network_id: str,
        node: RaftNode,
        inventory: BlobInventory,
        peers: PeerDirectory,
        random: random.Random,
        restored_state: AppliedState | None = None,
        *,
        is_log_replaced: bool = False,
    ) -> None:
        self.network_id = network_id
        self.node = node
        self.inventory = inventory
        self.peers = peers
        self.is_serving = False
        self.proposer: Proposer | None = None
        self.health = HealthMonitor(node)
        self._handover_policy: HandoverPolicy | None = None
        self._transfer_request: TransferRequest | None = None
        self._unready_start_ms: int | None = None
        self._successor_counts = itertools.count()
        self._random = random
        self._replaced_logs = {peers.replica_id: is_log_replaced}  # By replica id, as reported.
        self._ledger: Ledger | None = None
        self._entry_reader = EntryReader(node.get_entries)
        self._applied_term = 0
        self._led_term = 0  # The last term in which this process was the leader.
        # The first request that a leader sent after it had received a message from this process.
        self._first_request: AppendRequest | None = None
        self.append_filter = AppendFilter(inventory)
        self._abandonment = BlobAbandonment(node, inventory)
        # The inventory cannot replace it: that learns an entry only when its write starts.
        self._retention = BlobRetention()
        self._entry_hashes: AppendOnlyList[str] = AppendOnlyList()
        self._derived_bodies: Table[int, bytes] = Table()
        if restored_state is not None:
            self._restore_state(restored_state)
        elif node.last_index > 0:  # A salvaged log can vote before it applies an entry.
            self._check_network_id(read_genesis_entry(node.get_entries(1, 2)[0]).hash)
        index = self.applied_index
        while entries := node.get_entries(index + 1, node.last_index + 1):
            self._record_entries(entries)
            index = entries[-1].index

    @property
    def applied_index(self) -> int:
        return self._ledger.state.index if self._ledger else 0

    @property
    def held_blobs(self) -> list[BlobReference]:
        """The blobs of entries that wait to enter the log."""
        return self.append_filter.held_blobs

    def list_reserved_hashes(self) -> set[str]:
        """Return the blobs and partials that must stay although the inventory may not name them.

        The inventory learns of an entry only when its write starts, which a slow disk delays.
        """
        hashes, node = {blob.hash for blob in self.held_blobs}, self.node
        index = node.durable_index
        while entries := node.get_entries(index + 1, node.last_index + 1):
            hashes.update(name.blob.hash for entry in entries for name in list_entry_names(entry))
            index = entries[-1].index
        if self.proposer is not None:
            hashes |= self.proposer.scheduler.reserved_hashes
        return hashes

    @property
    def has_needed_blobs(self) -> bool:
        return self.inventory.missing_count > 0 or self.append_filter.is_blocked

    def is_blob_needed(self, blob: BlobReference) -> bool:
        return self.inventory.is_missing(blob.hash) or self.append_filter.is_waiting_for(blob.hash)

    @property
    def _can_hand_over(self) -> bool:
        return self.is_serving and self.get_ledger().state.rules_version >= _HANDOVER_RULES_VERSION

    @property
    def _has_intact_majority(self) -> bool:
        """Such a majority has every committed entry. A leader that serves has heard a majority."""
        voter_ids = self.node.configuration.voter_ids
        return sum(not self._replaced_logs.get(i, True) for i in voter_ids) > len(voter_ids) // 2

    def get_ledger(self) -> Ledger:
        """Return the committed ledger, or refuse until this replica has caught up once."""
        if self._ledger is None or not self.is_serving:
            raise RequestError(
                ErrorCode.REPLICA_RECOVERING,
                f"This replica is recovering, at ledger index {self.applied_index}.",
            )
        return self._ledger

    def get_applied_state(self) -> AppliedState:
        """The result shares its collections with this core, so it is valid until `advance_time`."""
        if (ledger := self._ledger) is None:
            raise LedgerInvariantError("No entry has been applied.")
        return AppliedState(ledger.state, self._retention, self._entry_hashes, self._derived_bodies)

    def get_entry_hash(self, index: int) -> str:
        """`index` must be from 1 to `applied_index`."""
        return self._entry_hashes[index - 1]

    def read_entries(self, start_index: int, count: int) -> bytes:
        """Return a JSON array of up to `count` entries, and of at least one if any is applied."""
        stop_index = min(start_index + count, self.applied_index + 1)
        items: list[bytes] = []
        size_bytes = 0
        for entry in self.node.get_entries(min(start_index, stop_index), stop_index):
            size_bytes += len(item := encode_entry_json(self._get_body(entry))) + 1
            if items and size_bytes > _MAX_ENTRY_PAGE_BYTES:
                break
            items.append(item)
        return b"[" + b",".join(items) + b"]"

    def get_proposer(self) -> Proposer:
        self.get_ledger()
        if self.proposer is None:
            raise RequestError(
                ErrorCode.NOT_LEADER,
                "This replica is not the leader.",
                leader_id=None if self.node.is_leader else self.node.leader_id,
            )
        return self.proposer

    def receive_message(self, message: Message, now_ms: int) -> None:
        node = self.node
        if isinstance(message, HealthReport):
            self.health.record_report(message, now_ms)
            return
        if isinstance(message, TransferRequest) and message.term == node.term:
            self._transfer_request = message
        if isinstance(message, AppendRequest) and message.term >= node.term:
            if (message.term, message.source) != (node.term, node.leader_id):
                self._discard_peer_releases(message.commit_index)
            if self._first_request is None and node.boot_nonce in message.nonce_vector:
                self._first_request = message
            self.append_filter.request_due_transfer(node, self.applied_index, message.commit_index)
            message = self.append_filter.truncate_request(message, node.last_index)
        if isinstance(message, AppendReply):
            self._replaced_logs[message.source] = message.is_log_replaced
        node.receive(message, now_ms)
        if isinstance(message, AppendReply) and self.proposer is not None:
            support = self.proposer.rules_support
            support.record_version(Role.REPLICA, message.source, message.max_rules_version)

    def record_stored_blob(self, blob: BlobReference, now_ms: int) -> None:
        self.inventory.record_stored(blob)
        self._resume_appending(now_ms)

    def record_peer_release(
        self, peer_id: int, blob: BlobReference, release_index: int, now_ms: int
    ) -> None:
        """Record the `get_release_index` of a peer that lacks `blob`.

        A leader has every blob or its release. Another peer may hold a history that was abandoned,
        so its release only permits an election, and admits no entry to the log.
        """
        self._abandonment.record_absence(peer_id, blob.hash)
        leader_id = self.node.leader_id
        if leader_id == peer_id or (leader_id is None and self.inventory.is_missing(blob.hash)):
            was_needed = self.is_blob_needed(blob)
            self.inventory.record_peer_release(blob.hash, release_index)
            if was_needed and not self.is_blob_needed(blob):
                self.node.raise_release_index(release_index)
            if leader_id is None:
                self._update_acknowledgment_limit()
            else:
                self._resume_appending(now_ms)

    def _discard_peer_releases(self, leader_index: int) -> None:
        """A release beyond a new leader's log can be of another history, and would not expire."""
        self.inventory.discard_peer_releases(leader_index)
        self._settle_blobs()

    def _resume_appending(self, now_ms: int) -> None:
        self._update_acknowledgment_limit()
        if request := self.append_filter.take_complete_request():
            # The caller cannot report a conflict, which the leader's retransmission repeats.
            with contextlib.suppress(HistoryConflictError):
                self.receive_message(request, now_ms)

    def record_lost_blob(self, blob_hash: str) -> None:
        self.inventory.record_lost(blob_hash)
        self._update_acknowledgment_limit()

    def record_failed_fetch(self, blob: BlobReference) -> None:
        """Record that the host asked every peer for `blob`, and that none supplied it."""
        if blob == self.inventory.first_missing_blob:
            self.node.record_failed_repair()
        self._abandonment.record_failed_fetch(blob.hash, self.applied_index, self._retention)

    def record_failed_upload(self) -> None:
        """Record that this disk cannot store an upload. No turn can succeed under this leader."""
        self.node.relinquish_leadership()

    def prepare_stop(self, now_ms: int) -> Handover | None:
        """Start a handover, if this replica leads and a follower can take over."""
        policy = self._handover_policy
        return policy.prepare_stop(now_ms) if policy and self._can_hand_over else None

    def advance_time(self, now_ms: int) -> Effects:
        # A single replica campaigns at its first tick. That fails until the replay has released the
        # blobs that were deleted, and the next campaign is one election timeout later.
        is_tick_deferred = not (self.is_serving or self.node.peer_ids)
        if not is_tick_deferred:
            self.node.tick(now_ms)
        self.append_filter.discard_stale_request(self.node.term)
        if self.node.is_leader and self._led_term != self.node.term:
            self._led_term = self.node.term
            self._discard_peer_releases(self.node.last_index)
        entries = self._apply_committed_entries()
        if self._ledger is not None:
            max_upload_bytes = self._ledger.state.parameters.max_upload_bytes
            self.node.set_commit_allowance(max_upload_bytes // _MIN_SYNCED_BYTES_PER_MS)
        self._settle_blobs()
        if is_tick_deferred and not (entries and self.applied_index < self.node.commit_index):
            self.node.tick(now_ms)
        self.is_serving = self.is_serving or self._has_caught_up()
        outcomes = self._collect_receipts(entries) + self._update_proposer(now_ms)
        if self.proposer is not None and not self.node.is_transferring:
            self.proposer.scheduler.is_majority_expired = self.health.is_majority_expired(now_ms)
            outcomes += self.proposer.propose_entries(
                now_ms, is_restored=not self._has_intact_majority
            )
        self._hand_over_if_unready(now_ms)
        write = self.node.take_write()
        if write is not None and write.entries:
            self.inventory.truncate_names(write.entries[0].index)
            self.peers.truncate_peers(write.entries[0].index)
            self._record_entries(write.entries)
        self.health.record_step(write is not None, now_ms)
        reports = self.health.take_reports(now_ms) if self._can_hand_over else []
        handover = self._advance_handover_policy(now_ms) if reports else None
        messages = [*map(self._complete_message, self.node.take_messages()), *reports]
        return Effects(write, messages, entries, outcomes, handover)

    def _hand_over_if_unready(self, now_ms: int) -> None:
        """A leader that replays its log or fetches a checkpoint answers heartbeats and no request.

        It must be able to win, because it may have the only newest log.
        """
        node = self.node
        if self.proposer is not None or not node.is_leader or node.commit_index < node.last_index:
            self._unready_start_ms = None
            return
        if self._unready_start_ms is None:
            self._unready_start_ms = now_ms
        if node.is_transferring or now_ms - self._unready_start_ms < _MAX_UNREADY_LEADER_MS:
            return
        voter_ids = {
            item for item in node.peer_ids if node.has_acknowledgment(item, node.last_index)
        }
        # Only a replica that serves, under rules that permit handovers, sends reports.
        candidate_ids = sorted(voter_ids & {r.source for r in self.health.list_reports(now_ms)})
        if candidate_ids and len(voter_ids) + node.is_active > (len(node.peer_ids) + 1) // 2:
            node.transfer_leadership(
                candidate_ids[next(self._successor_counts) % len(candidate_ids)]
            )

    def _advance_handover_policy(self, now_ms: int) -> Handover | None:
        if self.proposer is None or self._handover_policy is None:
            return None
        return self._handover_policy.plan_handover(
            now_ms,
            self.proposer.rules_support.list_earlier_release_ids(),
            measure_version_gap_ms(self.get_ledger().state),
        )

    def _complete_message(self, message: Message) -> Message:
        """Add the fields that consensus does not read."""
        if isinstance(message, AppendReply):
            return replace(
                message,
                max_rules_version=rules_versions.MAX_RULES_VERSION,
                is_log_replaced=self._replaced_logs[self.peers.replica_id],
                is_holding_entries=self.append_filter.is_holding_entries(message),
            )
        if isinstance(message, TransferRequest) and self._handover_policy is not None:
            return replace(message, min_term_ms=self._handover_policy.successor_min_term_ms)
        return message

    def _restore_state(self, restored: AppliedState) -> None:
        self._entry_hashes, self._derived_bodies = restored.entry_hashes, restored.derived_bodies
        index = restored.ledger_state.index
        (entry,) = self.node.get_entries(index, index + 1)
        self._set_ledger(Ledger.restore(restored.ledger_state, decode_body(self._get_body(entry))))
        self._applied_term, self._retention = entry.term, restored.retention
        names = self._retention.iterate_names(restored.ledger_state.genesis)
        self.inventory.restore_names(self.applied_index, names)
        self._update_peers(restored.ledger_state)
        self._update_acknowledgment_limit()

    def _get_body(self, applied_entry: Entry) -> bytes:
        return self._derived_bodies.get(applied_entry.index) or cast(bytes, applied_entry.payload)

    def _check_network_id(self, network_id: str) -> None:
        if network_id != self.network_id:
            raise LedgerInvariantError(
                f"The log belongs to network {network_id}, "
                f"and the configuration names {self.network_id}."
            )

    def _set_ledger(self, ledger: Ledger) -> None:
        self._check_network_id(ledger.state.network_id)
        self._ledger = ledger

    def _update_acknowledgment_limit(self) -> None:
        self.node.set_acknowledgment_limit(self.inventory.acknowledgment_limit)

    def _update_peers(self, state: LedgerState) -> None:
        for member in filter(None, (*state.members.values(), state.learner)):
            self._update_peer(member)
        self.peers.removed_ids = {i for role, i in state.removed_members if role is Role.REPLICA}

    def _update_peer(self, member: Member, log_index: int = 0) -> None:
        if member.role is Role.REPLICA:
            peer = Peer(member.internal_url or "", member.generation)
            self.peers.update_peer(member.index, peer, log_index, member.public_key)

    def _record_entries(self, entries: Iterable[Entry]) -> None:
        """Record the blobs and peers of entries that are in the log, committed or not."""
        for entry in entries:
            for operation in iterate_operations(entry):
                self.inventory.add_names(entry.index, operation.named_blobs)
                if member := operation.new_member:
                    # Before the commit: whoever acknowledges a replacement must already refuse
                    # the old process, or the old and the new one could each join a quorum.
                    self._update_peer(member, entry.index)
        self._update_acknowledgment_limit()

    def _apply_committed_entries(self) -> list[LedgerEntry]:
        applied: list[LedgerEntry] = []
        node = self.node
        # Until the term is durable, a restart could follow a deposed leader that knows less.
        if self.applied_index == node.commit_index or node.durable_hard_state.term < node.term:
            return applied
        command_count = 0
        stop_index = min(node.commit_index, self.applied_index + _MAX_APPLIED_COMMANDS) + 1
        for entry in node.get_entries(self.applied_index + 1, stop_index):
            applied.append(self._apply_entry(entry))
            self._applied_term = entry.term
            self._entry_hashes.append(applied[-1].hash)
            if entry.payload != applied[-1].body:
                self._derived_bodies[entry.index] = applied[-1].body
            command_count += len(applied[-1].commands)
            if command_count >= _MAX_APPLIED_COMMANDS:
                break
        return applied

    def _apply_entry(self, entry: Entry) -> LedgerEntry:
        if (ledger := self._ledger) is None:
            ledger = Ledger(read_genesis_entry(entry))
            self._set_ledger(ledger)
            return ledger.last_entry
        if decided_entry := self.proposer and self.proposer.find_proposed_entry(entry):
            ledger.apply_decided_entry(decided_entry)
        else:
            ledger.apply_entry(self._entry_reader.read_entry(entry, ledger.last_entry))
        if ledger.state.configuration_index == entry.index:
            self._update_peers(ledger.state)
        self.inventory.schedule_releases(entry.index, self._retention.apply_entry(entry, ledger))
        return ledger.last_entry

    def _settle_blobs(self) -> None:
        self._abandonment.renew_releases(self.applied_index, self._retention)
        durable_commit_index = self.node.durable_hard_state.commit_index
        self.inventory.settle_entries(min(self.applied_index, durable_commit_index))
        self._update_acknowledgment_limit()

    def _has_caught_up(self) -> bool:
        """Whether the ledger has every entry that an earlier process of this replica served."""
        node, request = self.node, self._first_request
        if not node.is_active or self.applied_index < node.commit_index:
            return False
        # A new leader's commit index can be outdated until it commits an entry of its own term.
        # An entry of a later term follows `request.commit_index`, unless a disaster has lost it.
        return node.is_ready_leader or (
            request is not None
            and (self._applied_term, self.applied_index) >= (request.term, request.commit_index)
        )

    def _collect_receipts(self, entries: list[LedgerEntry]) -> list[RequestOutcome]:
        if self.proposer is None or not entries:
            return []
        receipts = self.get_ledger().state.receipts
        return [
            (request_id := command.compute_id(), receipts[request_id])
            for entry in entries
            for command in entry.commands
            if isinstance(command, SignedMessage)
        ]

    def _update_proposer(self, now_ms: int) -> list[RequestOutcome]:
        node = self.node
        outcomes: list[RequestOutcome] = []
        if self.proposer is not None and not (node.is_leader and node.term == self.proposer.term):
            error = RequestError(
                ErrorCode.OUTCOME_UNKNOWN, "The leader changed. Send the same request again."
            )
            outcomes = [(request_id, error) for request_id in self.proposer.unresolved_ids]
            self.proposer = self._handover_policy = None
        if self.proposer is None and node.is_ready_leader and self._has_caught_up():
            self.proposer = Proposer(
                node, self.get_ledger(), self.inventory, self._entry_reader, self._random
            )
            request = self._transfer_request
            term_ms = request.min_term_ms if request and request.term + 1 == node.term else 0
            self._handover_policy = HandoverPolicy(node, self.health, term_ms, now_ms)
        if self.proposer is not None:  # `accept-restore` replaces this member while it leads.
            self.proposer.rules_support.record_version(
                Role.REPLICA, self.peers.replica_id, rules_versions.MAX_RULES_VERSION
            )
        return outcomes
