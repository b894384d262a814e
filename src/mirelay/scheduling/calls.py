"""Calls: the few contributors who prefetch the head and follow a turn (journal/queue.md)."""

import random
from collections.abc import Iterable
from dataclasses import dataclass, field

from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import DRAW_SIZE
from mirelay.protocol.commands import RequeueTicket
from mirelay.protocol.records import Outcome
from mirelay.scheduling.presence import PresenceTable

_DRAW_INTERVAL_MS = 100
_MAX_VOIDED_COUNT = 2
# Otherwise a group could collect priority tickets offline, and use them for consecutive turns.
_PRIORITY_TURN_COUNT = 16
# A device reports its own lag, so these bound what a false report can hold up.
_MAX_CALL_FACTOR = 4
_MAX_TIMEOUT_FACTOR = 8
# Otherwise a device that is ready only while no turn can be assigned would keep its call for ever.
_MAX_SKIPPED_COUNT = 6


@dataclass(slots=True)
class _Call:
    called_ms: int
    ready_ms: int | None = None  # The last time at which the device held the head.
    downloading_ms: int = 0  # The last time at which it reported a lag.
    # The heads at which the device was passed over, although it had been ready before.
    skipped_versions: set[int] = field(default_factory=set)


class CallList:
    def __init__(self, state: LedgerState, presence: PresenceTable, random: random.Random) -> None:
        self._state = state
        self._presence = presence
        self._random = random
        self._calls: dict[str, _Call] = {}  # In the order of the calls.
        self._missed_ids: set[str] = set()  # Accounts that missed their last call.
        self._holder_ids: list[str] = []  # Accounts that had an open turn at the last update.
        self._drawn_ms = -_DRAW_INTERVAL_MS

    def __contains__(self, account_id: str) -> bool:
        return account_id in self._calls

    @property
    def account_ids(self) -> tuple[str, ...]:
        return tuple(self._calls)

    def count_vacancies(self, time_ms: int) -> int:
        """A call that is not timely continues beside the others."""
        parameters = self._state.parameters
        timely_count = sum(
            self._is_timely(account_id, time_ms) and not self._has_priority(account_id)
            for account_id in self._calls
        )
        max_count = _MAX_CALL_FACTOR * parameters.call_count
        return max(min(parameters.call_count - timely_count, max_count - len(self._calls)), 0)

    def update_calls(self, time_ms: int, offered_hash: str | None) -> list[RequeueTicket]:
        """End the calls that are over, and draw new ones. Return the tickets to requeue.

        A device that holds the weights `offered_hash` is as ready as one that holds the head.
        """
        for account_id in self._holder_ids:
            self._presence.clear_deferral(account_id)
            # If her turn was superseded or voided, the next one must not go out before she polls.
            self.call_priority_ticket(account_id, time_ms, ready_ms=time_ms)
        self._holder_ids = [turn.account_id for turn in self._state.unfinished_turns]
        ready_hashes = (self._state.head.weights_hash, offered_hash)
        commands = []
        for account_id, call in list(self._calls.items()):
            is_online = self._presence.find_online_device(account_id, time_ms) is not None
            weights_hash = self._find_weights_hash(account_id, time_ms)
            if account_id not in self._state.tickets:
                del self._calls[account_id]
            elif not is_online:
                del self._calls[account_id]
                self._presence.record_abandoned_call(account_id)
            elif len(call.skipped_versions) >= _MAX_SKIPPED_COUNT:
                del self._calls[account_id]
                commands.append(RequeueTicket(account_id))
            elif weights_hash is not None and weights_hash in ready_hashes:
                call.ready_ms = time_ms
                self._missed_ids.discard(account_id)
            elif self._is_overdue(account_id, call, time_ms):
                del self._calls[account_id]
                if account_id in self._missed_ids:
                    commands.append(RequeueTicket(account_id))
                self._missed_ids ^= {account_id}
        # A ticket that is about to be requeued must not be drawn with its old seniority.
        if not commands and time_ms - self._drawn_ms >= _DRAW_INTERVAL_MS:
            self._drawn_ms = time_ms
            self._draw_calls(time_ms)
        return commands

    def call_priority_ticket(
        self, account_id: str, time_ms: int, ready_ms: int | None = None
    ) -> None:
        """Call the account without a draw if its ticket has priority, unless it missed a call."""
        if self._has_priority(account_id) and account_id not in self._missed_ids:
            self._calls.setdefault(account_id, _Call(time_ms, ready_ms))

    def demote_call(self, account_id: str) -> None:
        """Move the call behind all others."""
        self._calls[account_id] = self._calls.pop(account_id)

    def record_skipped_calls(self, account_ids: Iterable[str]) -> None:
        """Record that the accounts were the first candidates, and did not hold the head."""
        for account_id in account_ids:
            if (call := self._calls[account_id]).ready_ms is not None:
                call.skipped_versions.add(self._state.head.version)

    def list_candidates(self, *, is_standby: bool) -> list[str]:
        """Return the called accounts in order. A priority ticket is promised a turn as holder."""
        account_ids = [item for item in self._calls if item in self._state.tickets]
        if is_standby:
            return [item for item in account_ids if not self._has_priority(item)]
        return sorted(account_ids, key=self._has_priority, reverse=True)

    def holds_head(self, account_id: str, time_ms: int) -> bool:
        return self._find_weights_hash(account_id, time_ms) == self._state.head.weights_hash

    def was_ready_since(self, account_id: str, time_ms: int) -> bool:
        ready_ms = self._calls[account_id].ready_ms
        return ready_ms is not None and ready_ms > time_ms

    def get_lag_ms(self, account_id: str, time_ms: int) -> int:
        """Return the time that the device expects to need for the head and the first stream."""
        device = self._presence.find_online_device(account_id, time_ms)
        if device is None or not self._state.parameters.are_calls_timed:
            return 0
        return max(device.presence.ready_in_ms - (time_ms - device.last_poll_ms), 0)

    def _is_timely(self, account_id: str, time_ms: int) -> bool:
        """A reported lag can be false, so the time that the device has already used counts too."""
        call, parameters = self._calls[account_id], self._state.parameters
        used_ms = time_ms - (call.ready_ms or call.called_ms) if parameters.are_calls_timed else 0
        needed_ms = used_ms + self.get_lag_ms(account_id, time_ms)
        return not call.skipped_versions and needed_ms <= parameters.turn_duration_ms

    def _is_overdue(self, account_id: str, call: _Call, time_ms: int) -> bool:
        """The timeout restarts whenever the device reports that it is still downloading."""
        if self.get_lag_ms(account_id, time_ms):
            call.downloading_ms = time_ms
        timeout_ms = self._state.parameters.call_timeout_ms
        start_ms = call.ready_ms or call.called_ms
        return time_ms > min(
            max(start_ms, call.downloading_ms) + timeout_ms,
            start_ms + _MAX_TIMEOUT_FACTOR * timeout_ms,
        )

    def _has_priority(self, account_id: str) -> bool:
        """A holder can cause a void, so a second one in a row must not give her the next turn."""
        ticket = self._state.tickets.get(account_id)
        if ticket is None or not ticket.has_priority:
            return False
        recent_turns = self._state.list_recent_turns(account_id, _MAX_VOIDED_COUNT)
        if len(self._state.turns) - recent_turns[-1].turn_id > _PRIORITY_TURN_COUNT:
            return False
        voided_count = sum(
            turn.settlement is not None and turn.settlement.outcome is Outcome.VOIDED
            for turn in recent_turns
        )
        return voided_count < _MAX_VOIDED_COUNT

    def _find_weights_hash(self, account_id: str, time_ms: int) -> str | None:
        device = self._presence.find_online_device(account_id, time_ms)
        # An assignment locks a deposit, so it needs recent evidence that the device is there.
        max_age_ms = 2 * self._state.parameters.heartbeat_interval_ms
        is_recent = device is not None and time_ms - device.last_poll_ms <= max_age_ms
        return device.presence.weights_hash if device is not None and is_recent else None

    def _draw_calls(self, time_ms: int) -> None:
        if not (vacancy_count := self.count_vacancies(time_ms)):
            return
        senior_ids = self._presence.list_senior_accounts(DRAW_SIZE, time_ms)
        candidates = [account_id for account_id in senior_ids if account_id not in self._calls]
        for account_id in self._random.sample(candidates, min(vacancy_count, len(candidates))):
            self._calls[account_id] = _Call(time_ms)
