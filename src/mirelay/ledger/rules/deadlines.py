"""When the passing of time needs an entry. The rules read only the time of the last one."""

from mirelay.ledger.rules.settlement import close_due_turns
from mirelay.ledger.state import LedgerState


def has_expired_deadline(state: LedgerState, time_ms: int) -> bool:
    """Return whether an entry at `time_ms` would close a turn, or change `can_confirm`."""
    challenges = state.open_challenges.values()
    supports = [(item.support, state.turns[item.turn_id]) for item in challenges if item.support]
    return any(
        state.time_ms < suspicion.time_ms + state.get_terms(turn).gate_timeout_ms <= time_ms
        for suspicion, turn in supports
    ) or bool(state.refused_turns or close_due_turns(state, time_ms))
