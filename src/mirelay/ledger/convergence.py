"""Detects that the gate can no longer tell honest turns from noise."""

from msgspec import Struct, field

from mirelay.protocol.reasons import Reason

VERDICT_WINDOW = 32
# Honest turns stop paying at about this share of inconclusive verdicts. A group with a fifth of
# the queue rarely holds that many turns of a window, and pays for each (journal/stalling.md).
PAUSE_INCONCLUSIVE_COUNT = 16
PAUSE_ACCOUNT_COUNT = 3


class VerdictWindow(Struct):
    """The latest accepted and inconclusive verdicts. Rejections say nothing about convergence."""

    # The account of an inconclusive turn, or None for an accepted turn.
    _account_ids: list[str | None] = field(default_factory=list)

    def record_accepted(self) -> None:
        self._account_ids = [*self._account_ids, None][-VERDICT_WINDOW:]

    def record_inconclusive(self, account_id: str) -> None:
        self._account_ids = [*self._account_ids, account_id][-VERDICT_WINDOW:]

    def find_pause_reason(self, account_id: str) -> Reason | None:
        """Return why the network must pause after an inconclusive turn of the account, or None."""
        window = [*self._account_ids, account_id][-VERDICT_WINDOW:]
        account_ids = [item for item in window if item is not None]
        account_count = len(set(account_ids))
        if len(account_ids) < PAUSE_INCONCLUSIVE_COUNT or account_count < PAUSE_ACCOUNT_COUNT:
            return None
        counts = {"inconclusive_count": len(account_ids), "verdict_count": len(window)}
        return Reason("converged", {**counts, "account_count": account_count})
