"""A replica without I/O: consensus, ledger, scheduler and the rules for blobs.

The host delivers time, peer messages and requests, then calls `advance` and carries out the
effects. The process runtime and the deterministic simulator are both such hosts.
"""

import random
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from mirelay.consensus.log import LogWrite
from mirelay.consensus.messages import AppendRequest, Entry, Message
from mirelay.consensus.node import RaftNode
from mirelay.consensus.transport import PeerDirectory
from mirelay.ledger.books import LedgerInvariantError
from mirelay.ledger.machine import Ledger, get_genesis
from mirelay.protocol.commands import ReplaceMember
from mirelay.protocol.entries import LedgerEntry, Proposal
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import Peer
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import BlobReference
from mirelay.replica.inventory import BlobInventory
from mirelay.replica.log_entries import decode_proposal, get_named_blobs, iterate_operations
from mirelay.replica.proposer import Proposer, RequestOutcome

# Bounds the time of one `advance`, so that a long replay does not delay consensus messages.
_MAX_APPLIED_COMMANDS = 256


@dataclass(slots=True)
class Effects:
    write: LogWrite | None  # Store it, then call `node.complete_write`.
    messages: list[Message]
    entries: list[LedgerEntry]  # Newly applied.
    outcomes: list[RequestOutcome]


@dataclass(slots=True)
class _HeldAppend:
    request: AppendRequest
    blobs: list[BlobReference]  # What the request needs, in log order.


class ReplicaCore:
    def __init__(
        self,
        network_id: str,
        node: RaftNode,
        inventory: BlobInventory,
        peers: PeerDirectory,
        random: random.Random,
    ) -> None:
        self.network_id = network_id
        self.node = node
        self.inventory = inventory
        self.peers = peers
        self.is_serving = False
        self.proposer: Proposer | None = None
        self._random = random
        self._ledger: Ledger | None = None
        self._leader_commit_index: int | None = None
        self._held_append: _HeldAppend | None = None
        index = 0
        while entries := node.get_entries(index + 1, node.last_index + 1):
            self._record_entries(entries)
            index = entries[-1].index

    @property
    def applied_index(self) -> int:
        return self._ledger.state.index if self._ledger else 0

    @property
    def held_blobs(self) -> list[BlobReference]:
        """The blobs of entries that wait to enter the log."""
        return self._held_append.blobs if self._held_append else []

    @property
    def needed_blobs(self) -> list[BlobReference]:
        """The blobs that the host should fetch from its peers, most urgent first."""
        return self.inventory.missing_blobs + [
            blob for blob in self.held_blobs if not self.inventory.is_stored(blob)
        ]

    def get_ledger(self) -> Ledger:
        """Return the committed ledger, or refuse until this replica has caught up once."""
        if self._ledger is None or not self.is_serving:
            raise RequestError(
                ErrorCode.REPLICA_RECOVERING,
                f"This replica is recovering, at ledger index {self.applied_index}.",
            )
        return self._ledger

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
        if isinstance(message, AppendRequest) and message.term >= self.node.term:
            self._leader_commit_index = max(self._leader_commit_index or 0, message.commit_index)
            message = self._cut_append(message)
        self.node.receive(message, now_ms)

    def record_stored_blob(self, blob: BlobReference, now_ms: int) -> None:
        self.inventory.record_stored(blob)
        self.node.set_acknowledgment_limit(self.inventory.acknowledgment_limit)
        held = self._held_append
        if held is not None and all(map(self.inventory.is_stored, held.blobs)):
            self._held_append = None
            self.receive_message(held.request, now_ms)

    def record_lost_blob(self, blob_hash: str) -> None:
        self.inventory.record_lost(blob_hash)
        self.node.set_acknowledgment_limit(self.inventory.acknowledgment_limit)

    def advance(self, now_ms: int) -> Effects:
        self.node.tick(now_ms)
        if self._held_append and self._held_append.request.term < self.node.term:
            self._held_append = None
        entries = self._apply_committed_entries()
        self._update_serving()
        outcomes = self._collect_receipts(entries) + self._update_proposer()
        if self.proposer is not None:
            outcomes += self.proposer.advance(now_ms)
        write = self.node.take_write()
        if write is not None and write.entries:
            self.inventory.truncate_names(write.entries[0].index)
            self._record_entries(write.entries)
        return Effects(write, self.node.take_messages(), entries, outcomes)

    def _cut_append(self, request: AppendRequest) -> AppendRequest:
        """Withhold the entries from the first one whose blobs are not on this disk.

        An entry in a log thus implies its blobs on the same disk. A commit then means that a
        majority stores the weights, and every elected leader can supply what its log names.
        """
        stored_count = len(request.entries)
        absent_blobs: list[BlobReference] = []
        for offset, entry in enumerate(request.entries):
            for operation in iterate_operations(entry):
                for blob in get_named_blobs(operation):
                    if not self.inventory.is_stored(blob):
                        stored_count = min(stored_count, offset)
                        absent_blobs.append(blob)
        if not absent_blobs:
            return request
        self._held_append = _HeldAppend(request, absent_blobs)
        return replace(request, entries=request.entries[:stored_count])

    def _record_entries(self, entries: Iterable[Entry]) -> None:
        """Take note of entries that are in the log, committed or not."""
        for entry in entries:
            for operation in iterate_operations(entry):
                self.inventory.add_names(entry.index, get_named_blobs(operation))
                if isinstance(operation, ReplaceMember) and operation.member.role is Role.REPLICA:
                    # Before the commit: whoever acknowledges a replacement must already refuse
                    # the old process, or the old and the new one could each join a quorum.
                    member = operation.member
                    peer = Peer(member.internal_url or "", member.generation)
                    self.peers.update_peer(member.index, peer)
        self.node.set_acknowledgment_limit(self.inventory.acknowledgment_limit)

    def _apply_committed_entries(self) -> list[LedgerEntry]:
        applied: list[LedgerEntry] = []
        command_count = 0
        stop_index = min(self.node.commit_index, self.applied_index + _MAX_APPLIED_COMMANDS) + 1
        for entry in self.node.get_entries(self.applied_index + 1, stop_index):
            applied.append(self._apply_entry(entry))
            command_count += len(applied[-1].commands)
            if command_count >= _MAX_APPLIED_COMMANDS:
                break
        return applied

    def _apply_entry(self, entry: Entry) -> LedgerEntry:
        proposal = decode_proposal(entry)
        if self._ledger is not None:
            # Consensus's own entries become empty ledger entries, so both have the same index.
            return self._ledger.apply_proposal(proposal or Proposal(self._ledger.state.time_ms, ()))
        self._ledger = Ledger(get_genesis(proposal.commands if proposal else ()))
        if self._ledger.state.network_id != self.network_id:
            raise LedgerInvariantError(
                f"The log belongs to network {self._ledger.state.network_id}, "
                f"and the configuration names {self.network_id}."
            )
        return self._ledger.genesis_entry

    def _update_serving(self) -> None:
        """Serve only after catching up, so that a restart does not move answers backward."""
        node = self.node
        known_index = node.commit_index if node.is_ready_leader else self._leader_commit_index
        if node.is_active and known_index is not None:
            self.is_serving |= self.applied_index >= max(known_index, node.commit_index, 1)

    def _collect_receipts(self, entries: list[LedgerEntry]) -> list[RequestOutcome]:
        if self.proposer is None:
            return []
        receipts = self.get_ledger().state.receipts
        return [
            (request_id := command.compute_id(), receipts[request_id])
            for entry in entries
            for command in entry.commands
            if isinstance(command, SignedMessage)
        ]

    def _update_proposer(self) -> list[RequestOutcome]:
        node = self.node
        outcomes: list[RequestOutcome] = []
        if self.proposer is not None and not (node.is_leader and node.term == self.proposer.term):
            error = RequestError(
                ErrorCode.OUTCOME_UNKNOWN, "The leader changed. Send the same request again."
            )
            outcomes = [(request_id, error) for request_id in self.proposer.unresolved_ids]
            self.proposer = None
        is_current = self.is_serving and self.applied_index == node.commit_index
        if self.proposer is None and node.is_ready_leader and is_current:
            self.proposer = Proposer(node, self.get_ledger().state, self.inventory, self._random)
        return outcomes
