"""Nodes that each lack one rule. They show that the tests detect the absence of that rule."""

import math

from msgspec.structs import replace

from mirelay.consensus.messages import AppendReply, AppendRequest, Reply
from mirelay.consensus.node import RaftNode


class PlainRaftNode(RaftNode):
    """Trusts every disk."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options | {"is_disk_trusted": True})


class NoRejoinNode(RaftNode):
    """Becomes ACTIVE on reaching the commit index of any leader."""

    def receive(self, message, now_ms):
        super().receive(message, now_ms)
        is_from_leader = isinstance(message, AppendRequest) and message.term == self.term
        if is_from_leader and self._state.log.durable_index >= self.commit_index:
            self._state.is_active |= self.commit_index >= message.commit_index


class NoNonceVectorNode(RaftNode):
    """Counts replies of all replicas as a quorum, whenever they were sent."""

    def receive(self, message, now_ms):
        if isinstance(message, Reply):
            message = replace(message, nonce_vector=())
        super().receive(message, now_ms)


class EarlyAcknowledgmentNode(RaftNode):
    """Counts entries that followers have not stored yet."""

    def receive(self, message, now_ms):
        if isinstance(message, AppendReply):
            message = replace(message, acknowledged_index=message.matched_index)
        super().receive(message, now_ms)


class OldTermCommitNode(RaftNode):
    """Commits entries of earlier terms by counting replicas."""

    def _become_leader(self, quorum_contact_ms, **options):
        super()._become_leader(quorum_contact_ms, **options)
        self._leader.first_index = 0


class DoubleVoteNode(RaftNode):
    """Votes for several candidates in one term."""

    def _handle_vote_request(self, request):
        if not request.is_pre_vote and request.term == self.term and not self.is_leader:
            self._state.voted_for = None
        super()._handle_vote_request(request)


class ArrivalTimeNode(RaftNode):
    """Derives the quorum contact from the time at which a reply arrives."""

    def receive(self, message, now_ms):
        if isinstance(message, AppendReply):
            message = replace(message, request_sent_ms=now_ms)
        super().receive(message, now_ms)


class NoLimitNode(RaftNode):
    """Ignores the acknowledgment limit."""

    def set_acknowledgment_limit(self, index):
        super().set_acknowledgment_limit(None)


class NoRetransmissionNode(RaftNode):
    """Never retransmits a lost batch unless a later batch is rejected."""

    def _become_leader(self, quorum_contact_ms, **options):
        super()._become_leader(quorum_contact_ms, **options)
        for progress in self._leader._progress.values():
            progress._is_batch_overdue = lambda answered_ms: False


class UnelectedSuccessorNode(RaftNode):
    """Takes office on a transfer request, without votes."""

    def _handle_transfer_request(self, request):
        term = self.term
        super()._handle_transfer_request(request)
        if self.term > term:
            self._become_leader(self._state.now_ms, is_cold_start=False)


class StaleTransferNode(RaftNode):
    """Obeys the transfer request of an earlier term."""

    def _handle_transfer_request(self, request):
        current_request = replace(request, term=self.term, last_index=self.last_index)
        super()._handle_transfer_request(current_request)


class EarlyTransferNode(RaftNode):
    """Lets the successor campaign before it has the leader's log."""

    def _become_leader(self, quorum_contact_ms, **options):
        super()._become_leader(quorum_contact_ms, **options)
        self._leader.has_acknowledgment = lambda peer_id, index: True

    def _handle_transfer_request(self, request):
        super()._handle_transfer_request(replace(request, last_index=self.last_index))


class UnboundedTransferNode(RaftNode):
    """Never gives up a transfer."""

    def transfer_leadership(self, successor_id):
        super().transfer_leadership(successor_id)
        if self._leader:
            self._leader.transfer.deadline_ms = math.inf


class ChangeBeforeCommitNode(RaftNode):
    """Changes the voters before it has committed an entry of its term."""

    @property
    def can_change_configuration(self):
        return self.is_leader and self.configuration.index <= self.commit_index


class OverlappingChangesNode(RaftNode):
    """Changes the voters before the previous change is committed."""

    @property
    def can_change_configuration(self):
        return self.is_ready_leader


class CountedLearnerNode(RaftNode):
    """Counts the learner's replies toward a quorum."""

    def _become_leader(self, quorum_contact_ms, **options):
        super()._become_leader(quorum_contact_ms, **options)
        leader, state = self._leader, self._state
        leader.list_replies = lambda: list(filter(None, map(leader.find_reply, state.follower_ids)))


class EarlyPromotionNode(RaftNode):
    """Calls every follower current."""

    def is_follower_current(self, peer_id):
        return True


class NoConfigurationRecordNode(RaftNode):
    """Ignores that its log lacks the last change of the voters."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options | {"log_loss": None})


MUTANTS = {
    "change_before_commit": ChangeBeforeCommitNode,
    "overlapping_changes": OverlappingChangesNode,
    "counted_learner": CountedLearnerNode,
    "early_promotion": EarlyPromotionNode,
    "no_configuration_record": NoConfigurationRecordNode,
    "plain_raft": PlainRaftNode,
    "no_rejoin": NoRejoinNode,
    "no_nonce_vector": NoNonceVectorNode,
    "early_acknowledgment": EarlyAcknowledgmentNode,
    "old_term_commit": OldTermCommitNode,
    "double_vote": DoubleVoteNode,
    "arrival_time": ArrivalTimeNode,
    "no_limit": NoLimitNode,
    "no_retransmission": NoRetransmissionNode,
    "unelected_successor": UnelectedSuccessorNode,
    "stale_transfer": StaleTransferNode,
    "early_transfer": EarlyTransferNode,
    "endless_transfer": UnboundedTransferNode,
}
