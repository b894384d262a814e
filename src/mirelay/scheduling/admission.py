"""When the pipeline admits another member (journal/measured-pace.md).

Two limits apply, and both follow the recent turns. A token bucket admits `pipeline_depth` members
in one turn's duration, which bounds how stale a member's work becomes. And the pipeline holds
only the members that keep the next slot filled. A member that fails counts toward neither.
"""

from collections import deque
from typing import NamedTuple

from mirelay.ledger.rules.assignment import find_assignment_blocker
from mirelay.ledger.state import LedgerState
from mirelay.scheduling.slots import SlotTable

_SAMPLE_COUNT, _MIN_SAMPLE_COUNT = 32, 8
# Beside those in training: the member in the slot, and a queue. A longer queue would only make the
# members' work staler.
_READY_COUNT = 3
_MAX_TURNS_PER_VERSION = 3  # Beyond it, only idle time makes further room.


class _Departure(NamedTuple):
    """A member's turn ended, or it missed its slot. It can then still be accepted."""

    turn_id: int
    training_ms: int  # For how long it was a member, and not ready.
    busy_ms: int  # Since the previous departure, without the time in which nobody was ready.


class Admission:
    def __init__(self, state: LedgerState, slots: SlotTable, time_ms: int) -> None:
        self._state = state
        self._slots = slots
        self._update_ms = time_ms
        self._turn_count = len(state.turns)
        # The members that have used a token, and have neither failed nor been accepted.
        self._training_times_ms = {
            turn.turn_id: time_ms - turn.assigned_ms for turn in state.pending_turns
        }
        depth = state.parameters.pipeline_depth
        self._token_count = float(max(depth - len(self._training_times_ms), 0))
        self._vacancy_count = 0
        self._departures: deque[_Departure] = deque(maxlen=_SAMPLE_COUNT)
        self._departure_ms, self._departure_idle_ms = time_ms, slots.idle_ms  # Of the newest.
        self._turn_ms: float | None = None
        self._member_limit: float | None = None

    @property
    def has_vacancy(self) -> bool:
        has_token = self._vacancy_count > 0 or self._token_count >= 1
        return has_token and not self._is_full and find_assignment_blocker(self._state) is None

    @property
    def _is_full(self) -> bool:
        """Members that never become ready must not fill the pipeline, so idle time makes room."""
        parameters = self._state.parameters
        limit = self._member_limit or parameters.pipeline_depth + _READY_COUNT
        idle_ms = self._slots.idle_ms - self._departure_idle_ms
        return len(self._training_times_ms) >= limit + idle_ms // parameters.interval_ms

    def update_tokens(self, time_ms: int) -> None:
        state, parameters = self._state, self._state.parameters
        elapsed_ms, self._update_ms = time_ms - self._update_ms, time_ms
        self._update_members(time_ms, elapsed_ms)
        depth = parameters.pipeline_depth
        self._vacancy_count = min(self._vacancy_count, depth)
        turn_ms = min(self._turn_ms or parameters.turn_duration_ms, parameters.turn_duration_ms)
        self._token_count = min(self._token_count + elapsed_ms * depth / turn_ms, depth)
        if not state.pending_turns:  # No member's work can become stale.
            self._token_count = min(max(self._token_count + self._vacancy_count, 1), depth)
            self._vacancy_count = 0

    def _update_members(self, time_ms: int, elapsed_ms: int) -> None:
        state, training_times_ms = self._state, self._training_times_ms
        for turn_id in filter(self._slots.is_training, training_times_ms):
            training_times_ms[turn_id] += elapsed_ms
        for turn_id in range(self._turn_count + 1, len(state.turns) + 1):
            training_times_ms[turn_id] = 0
            if self._vacancy_count:
                self._vacancy_count -= 1
            else:
                self._token_count -= 1
        self._turn_count = len(state.turns)
        for turn in [state.turns[turn_id] for turn_id in training_times_ms]:
            if not turn.state.is_pending or self._slots.has_missed_slot(turn.turn_id):
                self._vacancy_count += turn.version is None
                idle_ms = self._slots.idle_ms - self._departure_idle_ms
                busy_ms = time_ms - self._departure_ms - idle_ms
                self._departure_ms, self._departure_idle_ms = time_ms, self._slots.idle_ms
                training_ms = training_times_ms.pop(turn.turn_id)
                self._record_departure(_Departure(turn.turn_id, training_ms, busy_ms))

    def _record_departure(self, departure: _Departure) -> None:
        departures, turns = self._departures, self._state.turns
        departures.append(departure)
        accepted_ms = [
            max(item.training_ms, 1) for item in departures if turns[item.turn_id].version
        ]
        # The prior is two accepted turns.
        turns_per_version = min(
            (len(departures) + 2) / (len(accepted_ms) + 2), _MAX_TURNS_PER_VERSION
        )
        self._turn_ms = None
        training_count = turns_per_version * self._state.parameters.pipeline_depth
        if len(accepted_ms) >= _MIN_SAMPLE_COUNT:
            # Weighted by duration, so that many short turns do not erase the work of a long one.
            self._turn_ms = sum(item**2 for item in accepted_ms) / sum(accepted_ms)
            busy_ms = max(sum(item.busy_ms for item in departures), 1)
            training_count = sum(item.training_ms for item in departures) / busy_ms  # Little's law.
        # Failures come in runs, so the reserve grows faster than their share.
        self._member_limit = training_count + _READY_COUNT * turns_per_version**2
