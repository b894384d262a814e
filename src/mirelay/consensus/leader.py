"""The leader role for one term: replication, commits and quorum contact."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache

from msgspec.structs import replace

from mirelay.consensus.errors import InvalidMessageError
from mirelay.consensus.messages import (
    MAX_BATCH_ENTRIES,
    NO_PROCESS_NONCE,
    AppendReply,
    AppendRequest,
    Entry,
    Rejoin,
    TransferRequest,
)
from mirelay.consensus.progress import Progress
from mirelay.consensus.quorum import get_quorum_value
from mirelay.consensus.state import NodeState


@dataclass(slots=True)
class Transfer:
    successor_id: int
    deadline_ms: int
    request_due_ms: int


class Leader:
    def __init__(
        self,
        state: NodeState,
        *,
        quorum_contact_ms: int,
        is_cold_start: bool,
        heartbeat_interval_ms: int,
    ) -> None:
        self._state = state
        self._heartbeat_interval_ms = heartbeat_interval_ms
        self._rejoins: set[Rejoin] = set()
        # A leader replaces none of its entries.
        self._compute_digest = lru_cache(2 * state.replica_count)(state.log.compute_digest)
        self.transfer: Transfer | None = None
        self.elected_ms = state.now_ms
        self.quorum_contact_ms = quorum_contact_ms
        # An ACTIVE leader appends a `Rejoin` too, since only entries of its term can be committed.
        # It may crash before storing that entry, which must not refute its successor's `DiskClaim`.
        boot_nonce = NO_PROCESS_NONCE if state.is_active else state.boot_nonce
        self._append_rejoin(Rejoin(state.replica_id, boot_nonce, is_cold_start))
        self.first_index = state.log.last_index
        self._progress = {peer_id: self._create_progress() for peer_id in state.follower_ids}

    @property
    def received_index(self) -> int:
        """The last index that a majority has received, even if its disks are still writing."""
        indexes = [self._progress[peer_id].matched_index for peer_id in self._state.peer_ids]
        return sorted([self._state.log.last_index, *indexes])[len(indexes) // 2]

    def update_followers(self) -> None:
        """Call it after a new configuration, which a replica that it removes never receives."""
        self._progress = {
            peer_id: self._progress.get(peer_id) or self._create_progress()
            for peer_id in self._state.follower_ids
        }

    def append_entry(self, payload: bytes | Rejoin) -> int:
        entry = Entry(self._state.log.last_index + 1, self._state.term, payload)
        self._state.store_entries([entry])
        return entry.index

    def handle_reply(self, reply: AppendReply) -> None:
        log = self._state.log
        if not reply.acknowledged_index <= reply.matched_index <= log.last_index:
            raise InvalidMessageError(
                f"reply of replica {reply.source} has acknowledged_index "
                f"{reply.acknowledged_index} and matched_index {reply.matched_index}, "
                f"but the last index is {log.last_index}"
            )
        if not reply.is_active:
            self._append_rejoin(Rejoin(reply.source, reply.boot_nonce))
        previous_reply = self._progress[reply.source].reply
        if previous_reply and previous_reply.boot_nonce != reply.boot_nonce:
            # The follower restarted, possibly with another disk.
            self._progress[reply.source] = self._create_progress()
        self._progress[reply.source].handle_reply(reply, log)

    def evaluate_quorum(self) -> None:
        """Advance the commit index and `quorum_contact_ms` as far as the replies allow."""
        state = self._state
        if state.commit_index < state.log.last_index:
            index = self._get_quorum_value(
                state.acknowledged_index, lambda reply: reply.acknowledged_index
            )
            # Counting replicas does not commit an entry of an earlier term (Raft, figure 8).
            if index is not None and index >= self.first_index:
                state.commit_index = max(state.commit_index, index)
        contact_ms = self._get_quorum_value(state.now_ms, lambda reply: reply.request_sent_ms)
        if contact_ms is not None:
            self.quorum_contact_ms = max(self.quorum_contact_ms, contact_ms)

    def take_requests(self) -> list[AppendRequest]:
        """Return the batches that flow control allows, and the heartbeats that are due."""
        state = self._state
        requests = []
        for peer_id, progress in self._progress.items():
            while progress.next_index <= state.log.last_index and progress.can_send_entries:
                start_index = progress.next_index
                stop_index = min(start_index + MAX_BATCH_ENTRIES, state.log.last_index + 1)
                entries = tuple(state.log.get_entries(start_index, stop_index))
                progress.record_batch(entries, state.now_ms)
                requests.append(self._create_request(peer_id, start_index - 1, entries))
            is_expedited = progress.take_expedited_heartbeat(state.now_ms)
            if (
                is_expedited
                or progress.heartbeat_due_ms is None
                or progress.heartbeat_due_ms <= state.now_ms
                or progress.sent_commit_index < state.commit_index
                or progress.sent_nonce_vector != state.nonce_vector
            ):
                requests.append(self._create_request(peer_id, progress.matched_index, ()))
                if is_expedited:  # Only the answer to the ordered copy reveals a lost batch.
                    requests.append(replace(requests[-1], is_expedited=True))
        return requests

    def take_transfer_request(self) -> TransferRequest | None:
        """Wait until the successor can win, and until no proposal has an unknown outcome."""
        state, transfer, last_index = self._state, self.transfer, self._state.log.last_index
        if (
            transfer is None
            or state.now_ms < transfer.request_due_ms
            or state.commit_index < last_index
            or not self.has_acknowledgment(transfer.successor_id, last_index)
        ):
            return None
        transfer.request_due_ms = state.now_ms + self._heartbeat_interval_ms
        return TransferRequest(
            state.replica_id, transfer.successor_id, state.term, state.boot_nonce, last_index
        )

    def find_reply(self, peer_id: int) -> AppendReply | None:
        return self._progress[peer_id].reply if peer_id in self._progress else None

    def has_acknowledgment(self, peer_id: int, index: int) -> bool:
        reply = self.find_reply(peer_id)
        return reply is not None and reply.is_active and reply.acknowledged_index >= index

    def list_replies(self) -> list[AppendReply]:
        """Return the newest reply of each voter that has answered in this term."""
        return [reply for peer_id in self._state.peer_ids if (reply := self.find_reply(peer_id))]

    def _create_progress(self) -> Progress:
        return Progress(self._state.log.last_index, self._heartbeat_interval_ms)

    def _append_rejoin(self, rejoin: Rejoin) -> None:
        if rejoin not in self._rejoins:
            self._rejoins.add(rejoin)
            self.append_entry(rejoin)

    def _get_quorum_value(
        self, own_value: int, get_value: Callable[[AppendReply], int]
    ) -> int | None:
        values = [(reply, get_value(reply)) for reply in self.list_replies()]
        return get_quorum_value(self._state.replica_count, own_value, self._state.is_active, values)

    def _create_request(
        self, peer_id: int, previous_index: int, entries: tuple[Entry, ...]
    ) -> AppendRequest:
        state = self._state
        progress = self._progress[peer_id]
        progress.heartbeat_due_ms = state.now_ms + self._heartbeat_interval_ms
        progress.sent_commit_index = state.commit_index
        progress.sent_nonce_vector = state.nonce_vector
        return AppendRequest(
            source=state.replica_id,
            target=peer_id,
            term=state.term,
            boot_nonce=state.boot_nonce,
            nonce_vector=state.nonce_vector,
            sent_ms=state.now_ms,
            previous_index=previous_index,
            previous_term=state.log.get_term(previous_index),
            commit_index=state.commit_index,
            entries=entries,
            previous_digest=self._compute_digest(previous_index),
        )
