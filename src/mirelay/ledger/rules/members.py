"""Adding, replacing and removing replicas and validators (journal/changing-members.md)."""

from mirelay.ledger.state import LedgerState
from mirelay.protocol import events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.network import (
    MAX_MEMBER_INDEX,
    MAX_REPLICA_COUNT,
    Member,
    Role,
    describe_pending_addition,
)


def add_member(state: LedgerState, member: Member) -> list[Event]:
    """A replica starts as the learner."""
    role = member.role
    _require_urls(member)
    if role is Role.REPLICA:
        _require_no_learner(state)
        if len(state.list_indexes(role)) >= MAX_REPLICA_COUNT:
            raise _create_conflict(
                f"A network has at most {MAX_REPLICA_COUNT} replicas. Remove one first."
            )
    next_index = sum(item is role for item, _ in (*state.members, *state.removed_members))
    if member.index != next_index or member.index > MAX_MEMBER_INDEX:
        raise _create_conflict(
            f"The next index of a {role} is {next_index}, and the limit is {MAX_MEMBER_INDEX}, "
            f"got {member.index}."
        )
    if member.generation == 0:  # Clients notice a change by the sum of the generations.
        raise _create_conflict(f"The generation of {role} {member.index} must be at least 1.")
    return [events.MemberAdded(member)]


def promote_replica(state: LedgerState, index: int) -> list[Event]:
    """The leader has checked that the replica is current, which the state does not show."""
    if state.learner is None or state.learner.index != index:
        raise _create_conflict(f"Replica {index} is not the learner.")
    return [events.MemberPromoted(index)]


def replace_member(state: LedgerState, member: Member) -> list[Event]:
    current = _get_member(state, member.role, member.index)
    # After a restore, the operator skips the generations that lost entries may have issued.
    if member.generation <= current.generation:
        raise _create_conflict(
            f"The next generation of {member.role} {member.index} is {current.generation + 1}, "
            f"got {member.generation}."
        )
    _require_urls(member)
    return [events.MemberReplaced(member)]


def remove_member(state: LedgerState, role: Role, index: int) -> list[Event]:
    if _get_member(state, role, index) != state.learner:
        if role is Role.REPLICA:
            _require_no_learner(state)
        if state.list_indexes(role) == [index]:
            raise _create_conflict(
                f"{role.title()} {index} is the only {role}, and a network needs one. "
                f"First run `mirelay network add {role}`."
            )
    return [events.MemberRemoved(role, index)]


def _get_member(state: LedgerState, role: Role, index: int) -> Member:
    if role is Role.REPLICA and state.learner is not None and state.learner.index == index:
        return state.learner
    if (member := state.members.get((role, index))) is None:
        raise RequestError(
            ErrorCode.NOT_FOUND,
            f"There is no {role} {index}; the indexes are {state.list_indexes(role)}.",
        )
    return member


def _require_no_learner(state: LedgerState) -> None:
    if state.learner is not None:
        raise _create_conflict(describe_pending_addition(state.learner))


def _require_urls(member: Member) -> None:
    if member.role is Role.REPLICA and not (member.url and member.internal_url):
        raise RequestError(ErrorCode.MALFORMED_REQUEST, "A replica needs url and internal_url.")


def _create_conflict(message: str) -> RequestError:
    return RequestError(ErrorCode.STATE_CONFLICT, message)
