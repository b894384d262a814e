"""The signatures of deltas that audits have stored, from which a new validator starts."""

from mirelay.ledger.state import LedgerState


def list_signatures(state: LedgerState, start: int, count: int) -> list[tuple[str, str | None]]:
    """Return each version's `weights_hash` and signature: None before its audit, "" without one."""
    items: list[tuple[str, str | None]] = []
    for record in state.versions[start : start + count]:
        turn = state.turns[record.turn_id] if record.turn_id else None
        if turn and turn.audit:
            items.append((record.weights_hash, turn.audit.delta_signature or ""))
        else:
            items.append((record.weights_hash, None if turn and not turn.settlement else ""))
    return items
