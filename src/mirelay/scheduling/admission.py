"""When the pipeline admits another member (journal/slots.md).

A token bucket admits one member in each interval, and one more for each member that fails. So
failures lower neither the rate of versions, nor the share of a long turn's work that survives its
rebases.
"""

from mirelay.ledger.rules.assignment import find_assignment_blocker
from mirelay.ledger.state import LedgerState
from mirelay.scheduling.slots import SlotTable

# Each version shrinks the work of a ready member, so a longer queue would only waste training.
_MAX_QUEUED_COUNT = 3


class Admission:
    def __init__(self, state: LedgerState, slots: SlotTable, time_ms: int) -> None:
        self._state = state
        self._slots = slots
        self._update_ms = time_ms
        self._turn_count = len(state.turns)
        # The members that have used a token, and have neither failed nor been accepted.
        self._counted_ids = {turn.turn_id for turn in state.pending_turns}
        self._token_count = float(max(state.parameters.pipeline_depth - len(self._counted_ids), 0))
        self._vacancy_count = 0

    @property
    def has_vacancy(self) -> bool:
        has_token = self._vacancy_count > 0 or self._token_count >= 1
        return has_token and not self._is_congested and find_assignment_blocker(self._state) is None

    @property
    def _is_congested(self) -> bool:
        """Recent failures estimate how many of the queued members will never submit."""
        return self._slots.queued_count - self._slots.failure_count >= _MAX_QUEUED_COUNT

    def update_tokens(self, time_ms: int) -> None:
        state, parameters = self._state, self._state.parameters
        for turn_id in range(self._turn_count + 1, len(state.turns) + 1):
            self._counted_ids.add(turn_id)
            if self._vacancy_count:
                self._vacancy_count -= 1
            else:
                self._token_count -= 1
        self._turn_count = len(state.turns)
        for turn in [state.turns[turn_id] for turn_id in self._counted_ids]:
            if not turn.state.is_pending or self._slots.has_missed_slot(turn.turn_id):
                self._counted_ids.remove(turn.turn_id)
                self._vacancy_count += turn.version is None
        depth = parameters.pipeline_depth
        self._vacancy_count = min(self._vacancy_count, depth)
        self._token_count += (time_ms - self._update_ms) / parameters.interval_ms
        self._token_count = min(self._token_count, 1 if self._is_congested else depth)
        self._update_ms = time_ms
        if not state.pending_turns:  # No member's work can shrink.
            self._token_count = min(max(self._token_count + self._vacancy_count, 1), depth)
            self._vacancy_count = 0
