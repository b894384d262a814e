"""The start of a turn: its assignment, and the credits that it locks."""

from mirelay.ledger import books
from mirelay.ledger.rules.eligibility import require_deposit
from mirelay.ledger.rules.pay_formula import has_measurable_gain
from mirelay.ledger.rules.tickets import require_ticket
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event


def find_assignment_blocker(state: LedgerState) -> str | None:
    """Return why no turn can be assigned now, or None."""
    parameters = state.parameters
    pool = state.balances.get_amount(books.REWARD_POOL)
    pending_turns = state.pending_turns
    if state.closure is not None:
        return "The network is closed."
    if state.pause_reason is not None:
        return state.pause_reason
    if not has_measurable_gain(state.cohort):
        return "The validators can no longer measure a gain from recent turns."
    if pool < parameters.max_reward:
        return f"The reward pool has {pool} credits, and a turn reserves {parameters.max_reward}."
    if len(state.unaudited_turns) >= parameters.max_audit_backlog:
        return f"{len(state.unaudited_turns)} accepted turns await their audit."
    max_version = parameters.max_version
    if max_version is not None and state.head.version + len(pending_turns) >= max_version:
        return f"A further turn would exceed max_version={max_version}."
    if len(pending_turns) >= parameters.max_member_count:
        depth = parameters.pipeline_depth
        return f"{len(pending_turns)} turns are in progress, and pipeline_depth={depth}."
    return None


def assign_turn(state: LedgerState, command: commands.AssignTurn) -> list[Event]:
    account_id = command.account_id
    require_ticket(state, account_id)
    agreed_deposit = state.agreed_deposits[account_id]
    require_deposit(state, account_id, min(agreed_deposit, command.max_deposit or agreed_deposit))
    if blocker := find_assignment_blocker(state):
        raise RequestError(ErrorCode.STATE_CONFLICT, blocker)
    if command.parent_version != state.head.version:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"parent_version={command.parent_version} is not the head {state.head.version}.",
        )
    return create_assignment(state, account_id)


def create_assignment(state: LedgerState, account_id: str) -> list[Event]:
    turn_id, parameters = len(state.turns) + 1, state.parameters
    sponsored_account = books.get_sponsored_account(account_id)
    sponsored_deposit = min(state.balances.get_amount(sponsored_account), parameters.deposit)
    deposit_account = books.get_deposit_account(turn_id)
    return [
        events.TurnAssigned(
            turn_id=turn_id,
            account_id=account_id,
            parent_version=state.head.version,
            parent_hash=state.head.weights_hash,
            deposit=parameters.deposit,
            sponsored_deposit=sponsored_deposit,
        ),
        *books.create_transfers(
            (sponsored_account, deposit_account, sponsored_deposit),
            (account_id, deposit_account, parameters.deposit - sponsored_deposit),
            (books.REWARD_POOL, books.get_reserve_account(turn_id), parameters.max_reward),
        ),
    ]
