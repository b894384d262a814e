"""The conditions for a change of the voters that only the leader can check."""

from collections.abc import Iterable

from mirelay.consensus.node import RaftNode
from mirelay.protocol.commands import PromoteReplica
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event, MemberRemoved
from mirelay.protocol.network import Role


def plan_promotion(node: RaftNode) -> list[PromoteReplica]:
    """A replica becomes ACTIVE only with the log, its blobs and the base weights."""
    learner_id = node.configuration.learner_id
    if learner_id is None or not node.is_follower_current(learner_id):
        return []
    return [PromoteReplica(learner_id)]


def require_safe_removal(node: RaftNode, events: Iterable[Event]) -> None:
    """Raise a retryable error unless a current majority remains, which includes this leader.

    The removal takes effect before its commit, so the ledger would stop without that majority.
    """
    voter_ids = node.configuration.voter_ids
    for event in events:
        if not (
            isinstance(event, MemberRemoved)
            and event.role is Role.REPLICA
            and event.index in voter_ids
        ):
            continue
        remaining_ids = [item for item in voter_ids if item != event.index]
        current_ids = [
            item
            for item in remaining_ids
            if item == node.replica_id or node.is_follower_current(item)
        ]
        if len(current_ids) <= len(remaining_ids) // 2:
            raise RequestError(
                ErrorCode.REPLICA_RECOVERING,
                f"Of the replicas {remaining_ids} that would remain, only {current_ids} are "
                f"current. Start the others before you remove replica {event.index}.",
            )
        if event.index == node.replica_id:
            if not node.is_transferring:
                node.transfer_leadership(current_ids[0])
            raise RequestError(
                ErrorCode.NOT_LEADER, "The leader hands over first. Send the same request again."
            )
