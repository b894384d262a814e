"""Repeated dropouts and refusals cost exactly the time that docs/pipeline.md states."""

from collections import Counter

from mirelay.protocol import events
from tests.deterministic.checkers.violation import ViolationError

# The deposit's delay and the account's deferral in turn durations, by consecutive failures.
_DURATION_FACTORS = {2: (1, 4), 3: (2, 16), 4: (4, 64), 5: (8, 256), 6: (16, 1024)}


class DeferralChecker:
    def __init__(self, world):
        self._world = world
        self._account_ids = {}
        self._failure_counts = Counter()
        self._release_times_ms = {}
        self._window_ends_ms = {}
        self._upheld_turn_id = None

    def check_event(self, event, time_ms):
        match event:
            case events.TurnAssigned():
                self._account_ids[event.turn_id] = event.account_id
            case events.VersionAccepted() if event.turn_id is not None:
                self._failure_counts[self._account_ids[event.turn_id]] = 0
                self._window_ends_ms[event.turn_id] = event.window_end_ms
            case events.ChallengeClosed(is_upheld=True):
                self._upheld_turn_id = event.turn_id
            case events.TurnDeferred(deferral=deferral) if event.turn_id == self._upheld_turn_id:
                self._world.record_event("deferral", "overturn", f"turn {event.turn_id}")
                self._release_times_ms[event.turn_id] = deferral.release_ms
                start_ms = max(time_ms, self._window_ends_ms[event.turn_id])
                if deferral.release_ms != start_ms + self._world.genesis.parameters.window_ms:
                    raise ViolationError("wrong_deferral", f"{event} has {start_ms=}")
            case events.TurnDeferred(deferral=deferral):
                self._release_times_ms[event.turn_id] = deferral.release_ms
                delays_ms = [deferral.release_ms - time_ms, deferral.end_ms - time_ms]
                self._check_failure(event, delays_ms)
            case events.TurnClosed() if event.turn_id in self._release_times_ms:
                if time_ms < (release_ms := self._release_times_ms.pop(event.turn_id)):
                    raise ViolationError("early_release", f"{event} at {time_ms=}, {release_ms=}")
            case events.TurnClosed(outcome="abandoned"):
                self._check_failure(event, [])
            case events.TurnClosed(outcome="rejected"):
                self._failure_counts[self._account_ids[event.turn_id]] += 1

    def _check_failure(self, event, delays_ms):
        account_id = self._account_ids[event.turn_id]
        self._failure_counts[account_id] += 1
        failure_count = min(self._failure_counts[account_id], max(_DURATION_FACTORS))
        self._world.record_event("failure_count", failure_count, f"turn {event.turn_id}")
        duration_ms = self._world.genesis.parameters.turn_duration_ms
        expected = [factor * duration_ms for factor in _DURATION_FACTORS.get(failure_count, ())]
        if delays_ms != expected:
            raise ViolationError("wrong_deferral", f"{event} has {delays_ms=}, {expected=}")
