"""Promise 4: a whole window of simulated time lies between an acceptance and its payment."""

from mirelay.protocol import events
from tests.deterministic.checkers.violation import ViolationError


class WindowChecker:
    def __init__(self, parameters):
        self._window_ms = parameters.window_ms
        self._commit_times_ms = {}

    def check_event(self, event, proposed_ms, committed_ms):
        if isinstance(event, events.VersionAccepted):
            self._commit_times_ms[event.turn_id] = committed_ms
        elif isinstance(event, events.TurnClosed) and event.outcome == "paid":
            open_ms = proposed_ms - self._commit_times_ms.pop(event.turn_id)
            if open_ms < self._window_ms:
                raise ViolationError("short_window", f"turn {event.turn_id} had {open_ms} ms")
