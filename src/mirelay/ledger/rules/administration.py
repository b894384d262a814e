"""The operator's control of a running network: its parameters, secret and closure."""

from msgspec import UNSET
from msgspec.structs import replace

from mirelay.ledger.rules.eligibility import require_open_network
from mirelay.ledger.rules.review import close_challenge
from mirelay.ledger.rules.settlement import close_turn
from mirelay.ledger.rules.steering import expire_steering
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands, events, rules_versions
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import Event
from mirelay.protocol.network import (
    CALIBRATED_PARAMETERS,
    MIN_CLIENT_VERSION,
    MIN_DEFAULT_SLOT_MS,
    Parameters,
)
from mirelay.protocol.reasons import Reason, quote_text
from mirelay.protocol.records import NETWORK_CLOSED_REASON_CODE, Outcome, Turn, TurnState

FAILING_AUDIT_TIMEOUT_MS = 3_600_000


def set_paused(state: LedgerState, request: commands.SetPaused) -> list[Event]:
    require_open_network(state)
    action = Reason("operator_paused" if request.is_paused else "operator_resumed")
    reasons = (action, quote_text(request.explanation))
    return [events.PauseChanged(request.is_paused, reasons=reasons)]


def activate_rules(state: LedgerState, rules_version: int) -> list[Event]:
    """The leader has checked that every process supports them, which the state does not show."""
    if rules_version <= state.rules_version:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"rules_version={rules_version} must exceed the active {state.rules_version}.",
        )
    return [events.RulesActivated(rules_version)]


def upgrade_rules(state: LedgerState, command: commands.UpgradeRules) -> list[Event]:
    """Leave retired rules. Pending turns have terms that no gate implements, and are voided."""
    if not state.rules_version < command.rules_version == rules_versions.MIN_RULES_VERSION:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"There is no upgrade from rules_version={state.rules_version} to "
            f"{command.rules_version}.",
        )
    parameters = derive_upgraded_parameters(state, MIN_CLIENT_VERSION)
    result: list[Event] = [
        events.RulesActivated(command.rules_version),
        events.ParametersChanged(state.parameters_revision + 1, parameters, ""),
        *expire_steering(state),
    ]
    for turn in state.pending_turns:
        reasons = (Reason("rules_upgraded"),)
        result += close_turn(state, turn, Outcome.VOIDED, "rules_upgraded", reasons)
    return result


def derive_upgraded_parameters(state: LedgerState, min_client_version: int) -> Parameters:
    """Old clients read `min_client_version` before any response that they cannot decode."""
    parameters = replace(state.parameters, min_client_version=min_client_version)
    if state.rules_version < 4:  # These had no slots.
        return replace(parameters, slot_ms=max(parameters.interval_ms, MIN_DEFAULT_SLOT_MS))
    return parameters


def change_parameters(state: LedgerState, request: commands.ChangeParameters) -> list[Event]:
    require_open_network(state)
    _require_next_revision("parameters", state.parameters_revision, request.revision)
    for name in CALIBRATED_PARAMETERS:
        if (value := getattr(state.parameters, name)) != getattr(request.parameters, name):
            raise RequestError(
                ErrorCode.STATE_CONFLICT,
                f"{name}={value} is part of the calibration, and cannot change.",
            )
    return [events.ParametersChanged(request.revision, request.parameters, request.explanation)]


def change_recipe(state: LedgerState, request: commands.ChangeRecipe) -> list[Event]:
    require_open_network(state)
    _require_next_revision("recipe", state.recipe_revision, request.revision)
    result: list[Event] = [
        events.RecipeChanged(request.revision, request.record, request.explanation)
    ]
    if steering := request.steering:
        if steering.version > state.head.version:
            raise RequestError(
                ErrorCode.STATE_CONFLICT,
                f"steering.version={steering.version} is above the head {state.head.version}.",
            )
        result.append(events.SteeringChanged(state.steering_revision + 1, steering))
    return result


def _require_next_revision(name: str, current_revision: int, revision: int) -> None:
    if revision != current_revision + 1:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"The next revision of the {name} is {current_revision + 1}, got {revision}.",
        )


def set_excluded(state: LedgerState, request: commands.SetExcluded) -> list[Event]:
    """No credits move, and open turns settle on their own terms."""
    account_id = request.account_id
    state.require_account(account_id)
    if not request.is_excluded and account_id not in state.exclusions:
        raise RequestError(ErrorCode.STATE_CONFLICT, f"Account {account_id} is not excluded.")
    result: list[Event] = [
        events.ExclusionChanged(account_id, request.is_excluded, request.explanation)
    ]
    if account_id in state.tickets:
        result.append(events.TicketCancelled(account_id))
    return result


def close_network(state: LedgerState, request: commands.CloseNetwork) -> list[Event]:
    """Accepted turns still wait for their window and audit, which every reward requires."""
    require_open_network(state)
    result: list[Event] = []
    for turn in state.unaccepted_turns:
        result += _void_turn(state, turn, Reason("operator_closed"))
    # Last, because it cancels the tickets that the voided turns issue.
    return [*result, events.NetworkClosed(request.explanation)]


def find_overdue_turns(state: LedgerState, time_ms: int) -> list[commands.VoidTurn]:
    """Return the commands that release the deposits and bonds that wait for a stopped validator.

    An audited turn waits for its challenges: only a validator can tell whether its reward is
    earned.
    """
    if state.closure is None:
        return []
    return [
        commands.VoidTurn(turn.turn_id, (Reason("verdict_overdue", {"timeout_ms": timeout_ms}),))
        for turn in state.unaudited_turns
        for timeout_ms in [state.get_terms(turn).gate_timeout_ms]
        if time_ms >= max(turn.window_end_ms or 0, state.closure.time_ms) + timeout_ms
    ]


def find_reverted_unaudited_turns(state: LedgerState, time_ms: int) -> list[commands.VoidTurn]:
    """Return the commands that the leader may propose for turns whose audits keep failing."""
    reason = Reason("audit_failing", {"timeout_ms": FAILING_AUDIT_TIMEOUT_MS})
    return [
        commands.VoidTurn(turn.turn_id, (reason,))
        for turn in state.unaudited_turns
        if time_ms >= (turn.window_end_ms or 0) + FAILING_AUDIT_TIMEOUT_MS
        if turn.version is not None and not state.is_in_lineage(turn.version)
    ]


def void_turn(state: LedgerState, command: commands.VoidTurn) -> list[Event]:
    if command in find_overdue_turns(state, state.time_ms):
        return _void_overdue_turn(state, command)
    if command in find_reverted_unaudited_turns(state, state.time_ms):
        return _void_overdue_turn(state, command, "network_fault")
    turn = state.get_turn(command.turn_id)
    if turn.state is not TurnState.TRAINING:
        turn = state.get_open_turn(command.turn_id, TurnState.SUBMITTED)
    return close_turn(state, turn, Outcome.VOIDED, "network_fault", command.reasons)


def _void_overdue_turn(
    state: LedgerState, command: commands.VoidTurn, reason_code: str = NETWORK_CLOSED_REASON_CODE
) -> list[Event]:
    result: list[Event] = []
    for challenge in state.get_challenges(command.turn_id):
        result += close_challenge(challenge, None, command.reasons)
    turn = state.turns[command.turn_id]
    return result + close_turn(state, turn, Outcome.VOIDED, reason_code, command.reasons)


def _void_turn(state: LedgerState, turn: Turn, reason: Reason) -> list[Event]:
    return close_turn(state, turn, Outcome.VOIDED, NETWORK_CLOSED_REASON_CODE, (reason,))


def set_enrollment(state: LedgerState, request: commands.SetEnrollment) -> list[Event]:
    if request.revision is not UNSET:
        _require_next_revision("enrollment", state.enrollment_revision, request.revision)
    return [events.EnrollmentChanged(request.enrollment)]


def rotate_secret(state: LedgerState, secret_data_hash: str) -> list[Event]:
    if secret_data_hash in state.secret_data_hashes:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"The network has already used the secret dataset {secret_data_hash}.",
        )
    return [events.SecretRotated(secret_data_hash)]
