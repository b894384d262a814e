"""The candidate role: one round of pre-votes or votes."""

from mirelay.consensus.messages import NonceVector, VoteReply, VoteRequest
from mirelay.consensus.quorum import get_quorum_value
from mirelay.consensus.state import NodeState


class Election:
    def __init__(self, state: NodeState, *, is_pre_vote: bool, retry_interval_ms: int) -> None:
        self.is_pre_vote = is_pre_vote
        self._state = state
        self._retry_interval_ms = retry_interval_ms
        self._started_ms = state.now_ms
        self._retry_ms = state.now_ms
        self._sent_nonce_vector: NonceVector = ()
        self._grants: dict[int, VoteReply] = {}

    def take_requests(self) -> list[VoteRequest]:
        """Return the requests that are due.

        Peers that have granted their vote are included, because a unanimous quorum needs
        all replies to echo the same nonce vector.
        """
        state = self._state
        if state.now_ms < self._retry_ms and state.nonce_vector == self._sent_nonce_vector:
            return []
        self._retry_ms = state.now_ms + self._retry_interval_ms
        self._sent_nonce_vector = state.nonce_vector
        return [
            VoteRequest(
                source=state.replica_id,
                target=peer_id,
                term=state.term,
                boot_nonce=state.boot_nonce,
                nonce_vector=state.nonce_vector,
                sent_ms=state.now_ms,
                is_pre_vote=self.is_pre_vote,
                last_index=state.log.last_index,
                last_term=state.log.last_term,
            )
            for peer_id in state.peer_ids
        ]

    def handle_reply(self, reply: VoteReply) -> None:
        # One term can have several pre-vote rounds, which only the send time distinguishes.
        is_current = (
            reply.is_pre_vote == self.is_pre_vote and reply.request_sent_ms >= self._started_ms
        )
        if is_current and reply.is_granted:
            self._grants[reply.source] = reply

    def has_priority_over(self, request: VoteRequest) -> bool:
        """Order two campaigns: votes before pre-votes, then the newer log, then the lower id."""
        log = self._state.log
        own_rank = (log.last_term, log.last_index, -self._state.replica_id)
        other_rank = (request.last_term, request.last_index, -request.source)
        return not self.is_pre_vote or own_rank > other_rank

    @property
    def has_active_majority(self) -> bool:
        state = self._state
        active_count = state.is_active + sum(reply.is_active for reply in self._grants.values())
        return active_count > state.replica_count // 2

    def get_quorum_contact_ms(self) -> int | None:
        """Return the send time of the newest request that a quorum has granted, if any."""
        state = self._state
        if self._may_lose_entries():
            return None
        send_times = [(reply, reply.request_sent_ms) for reply in self._grants.values()]
        return get_quorum_value(state.replica_count, state.now_ms, state.is_active, send_times)

    def _may_lose_entries(self) -> bool:
        """An entry that a majority has lost may have been committed."""
        state, grants = self._state, self._grants.values()
        is_declared = state.is_loss_declared or any(reply.is_loss_declared for reply in grants)
        loss_count = state.has_lost_entries_after(state.log.last_index) + sum(
            reply.has_lost_entries or (reply.is_log_empty and not is_declared) for reply in grants
        )
        return loss_count > state.replica_count // 2
