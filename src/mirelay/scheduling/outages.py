"""Detects an outage that affects only clients (journal/bugs/F1808-*.md)."""

from mirelay.ledger.state import LedgerState
from mirelay.protocol.commands import ExpireTurn, VoidTurn
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Outcome


class OutageDetector:
    """Several devices fell silent together, and nobody has polled since.

    A group can imitate that only while no other device polls, and only in every second turn.
    """

    def __init__(self, state: LedgerState, time_ms: int) -> None:
        self._state = state
        self.last_poll_ms = time_ms
        # The newest polls of two accounts that should poll again within a heartbeat interval.
        self._poll_times_ms: dict[str, int] = {}

    def record_poll(self, account_id: str, time_ms: int, *, is_next_poll_due: bool) -> None:
        self.last_poll_ms = time_ms
        self._poll_times_ms.pop(account_id, None)
        if is_next_poll_due:
            self._poll_times_ms = dict([*self._poll_times_ms.items(), (account_id, time_ms)][-2:])

    def classify_expiry(
        self, command: ExpireTurn | VoidTurn, time_ms: int
    ) -> ExpireTurn | VoidTurn:
        """Return a void instead of `command` if the turn expires during an outage."""
        state, turn = self._state, self._state.turns[command.turn_id]
        if not isinstance(command, ExpireTurn):
            return command
        silence_ms = state.get_terms(turn).lease_ms // 2  # At least two heartbeat intervals.
        is_outage = time_ms - self.last_poll_ms >= silence_ms and any(
            account_id != turn.account_id and self.last_poll_ms - poll_ms <= silence_ms
            for account_id, poll_ms in self._poll_times_ms.items()
        )
        is_repeated = any(
            item.settlement is not None and item.settlement.outcome is Outcome.VOIDED
            for item in state.list_recent_turns(turn.account_id, 2)
        )
        if is_outage and not is_repeated:
            return VoidTurn(turn.turn_id, (*command.reasons, Reason("outage")))
        return command
