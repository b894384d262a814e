"""The follower role for one term: accepting entries and reporting progress."""

from mirelay.consensus.errors import HistoryConflictError
from mirelay.consensus.messages import AppendReply, AppendRequest, Entry, Rejection
from mirelay.consensus.state import NodeState


class Follower:
    """Replies without waiting for entry writes, and again when more entries become durable."""

    def __init__(self, state: NodeState, first_request: AppendRequest) -> None:
        self._state = state
        self._newest_request = first_request
        self._ordered_sent_ms: int | None = None
        self._matched_index = 0
        self._leader_commit_index = 0
        self._rejection: Rejection | None = None
        self._sequence_number = 0
        # None if a request is unanswered.
        self._reported_progress: tuple[int, int, bool] | None = None
        self.leader_nonce = first_request.boot_nonce
        self.contact_ms = state.now_ms

    def handle_request(self, request: AppendRequest) -> None:
        state, log = self._state, self._state.log
        self.contact_ms = state.now_ms
        self._reported_progress = None
        if request.sent_ms >= self._newest_request.sent_ms:
            self._newest_request = request
        if not request.is_expedited:
            self._ordered_sent_ms = max(request.sent_ms, self._ordered_sent_ms or request.sent_ms)
        previous_index, previous_term = request.previous_index, request.previous_term
        if log.has_entry(previous_index, previous_term):
            if request.previous_digest is not None and previous_index > self._matched_index:
                self._require_digest(previous_index, request.previous_digest)
            self._store_new_entries(request.entries)
            self._matched_index = max(self._matched_index, previous_index + len(request.entries))
        else:
            hint_index = log.find_last_index(previous_index - 1, previous_term)
            self._rejection = Rejection(previous_index, hint_index, log.get_term(hint_index))
        self._leader_commit_index = max(self._leader_commit_index, request.commit_index)
        state.commit_index = max(
            state.commit_index, min(self._leader_commit_index, self._matched_index)
        )

    def take_reply(self) -> AppendReply | None:
        """Return a reply if a request is unanswered or the last reply is outdated."""
        state, request = self._state, self._newest_request
        durable_index = min(self._matched_index, state.log.durable_index)
        acknowledged_index = min(self._matched_index, state.acknowledged_index)
        progress = (durable_index, acknowledged_index, state.is_active)
        if progress == self._reported_progress:
            return None
        self._reported_progress = progress
        self._sequence_number += 1
        rejection, self._rejection = self._rejection, None
        return AppendReply(
            source=state.replica_id,
            target=request.source,
            term=state.term,
            boot_nonce=state.boot_nonce,
            is_active=state.is_active,
            nonce_vector=state.get_reply_nonce_vector(request),
            request_nonce=request.boot_nonce,
            request_sent_ms=request.sent_ms,
            sequence_number=self._sequence_number,
            matched_index=self._matched_index,
            durable_index=durable_index,
            acknowledged_index=acknowledged_index,
            rejection=rejection,
            ordered_sent_ms=self._ordered_sent_ms,
        )

    def _store_new_entries(self, entries: tuple[Entry, ...]) -> None:
        """Truncate only at a conflict, because a delayed request may repeat a stored prefix."""
        log = self._state.log
        for offset, entry in enumerate(entries):
            if entry.index <= self._matched_index:
                continue
            if not log.has_entry(entry.index, entry.term):
                self._state.store_entries(entries[offset:])
                return
            self._require_digest(entry.index, entry.compute_digest())

    def _require_digest(self, index: int, expected_digest: bytes) -> None:
        if self._state.log.compute_digest(index) != expected_digest:
            raise HistoryConflictError(f"entry {index} has the same term and another payload")
