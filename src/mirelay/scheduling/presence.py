"""Who is online. This is soft state: a new leader rebuilds it from the next polls."""

import bisect
import heapq
from dataclasses import dataclass

from mirelay.ledger.rules.eligibility import find_poll_refusal
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import Presence, QueueDeferral
from mirelay.protocol.errors import ErrorCode, RequestError

# A new leader estimates the front of the queue from the tickets of this many turns.
_RECENT_TURN_COUNT = 16
# Added to the number of a deferred ticket, which ranks it behind all others.
_DEFERRAL_OFFSET = 2**48
# Likewise for a sponsored account. Those form a second queue, which gets every other call.
_SPONSORED_OFFSET = 2**47
_MAX_FAILURE_COUNT = 6
# A longer lease protects turns, but must not keep absent devices in the queue.
_MAX_PRESENCE_TIMEOUT_MS = 120_000


@dataclass(slots=True)
class Device:
    presence: Presence
    last_poll_ms: int
    offline_ms: int  # When the device counts as offline without another poll.

    @property
    def claims_call(self) -> bool:
        return bool(self.presence.seen_revision or self.presence.weights_hash)


@dataclass(slots=True)
class _Deferral:
    failure_count: int = 0
    end_turn_count: int = 0  # The account is deferred until the ledger has this many turns.


class PresenceTable:
    """No method iterates over all online accounts: each poll updates only its own rank."""

    def __init__(self, state: LedgerState) -> None:
        self._state = state
        self._start_ms = state.time_ms
        self._devices: dict[str, Device] = {}
        self._deferrals: dict[str, _Deferral] = {}
        # The ticket number under which each online account is ranked, or None if it is not.
        self._ranked_numbers: dict[str, int | None] = {}
        self._ranking: list[tuple[int, str]] = []  # Sorted (ticket number, account id).
        # One (time at which to check `offline_ms`, account id) for each online account.
        self._expiry_heap: list[tuple[int, str]] = []
        turn_count = len(state.turns)
        recent_ids = range(max(turn_count - _RECENT_TURN_COUNT, 0) + 1, turn_count + 1)
        self._front_number = max(
            (state.turns[turn_id].ticket_number for turn_id in recent_ids), default=None
        )

    @property
    def online_count(self) -> int:
        return len(self._ranked_numbers)

    @property
    def _timeout_ms(self) -> int:
        return min(self._state.parameters.lease_ms, _MAX_PRESENCE_TIMEOUT_MS)

    def _get_lease_ms(self, account_id: str) -> int:
        """A member keeps the lease of its turn."""
        state = self._state
        turn = state.find_pending_turn(account_id)
        return (state.get_terms(turn) if turn else state.parameters).lease_ms

    def record_poll(self, account_id: str, presence: Presence, time_ms: int) -> None:
        """Refuse a replayed poll, and a second device while the first one is active."""
        if refusal := find_poll_refusal(self._state, account_id, presence.client_version):
            raise refusal
        lease_ms = self._get_lease_ms(account_id)
        timeout_ms = min(lease_ms, _MAX_PRESENCE_TIMEOUT_MS)
        device = self._devices.get(account_id)
        if device is not None and device.presence.device_id != presence.device_id:
            # A waiting device polls less than once a lease.
            is_expected = time_ms < device.offline_ms - timeout_ms // 2
            if (
                is_expected and device.presence.is_available
            ) or time_ms - device.last_poll_ms < lease_ms:
                raise RequestError(
                    ErrorCode.ACCOUNT_IN_USE,
                    f"Device {device.presence.device_id} is using account {account_id}.",
                )
        elif device is None and self._awaits_other_device(account_id, presence, time_ms):
            raise RequestError(
                ErrorCode.ACCOUNT_IN_USE, f"Another device may have a turn of account {account_id}."
            )
        elif device is not None and presence.sequence <= device.presence.sequence:
            raise RequestError(
                ErrorCode.STALE_SEQUENCE,
                f"sequence={presence.sequence} is not above {device.presence.sequence}.",
            )
        self._devices[account_id] = Device(presence, time_ms, time_ms + timeout_ms)
        if account_id not in self._ranked_numbers:
            self._ranked_numbers[account_id] = None
            heapq.heappush(self._expiry_heap, (time_ms + timeout_ms, account_id))
        number = self.find_rank_number(account_id) if presence.is_available else None
        self._set_rank(account_id, number)

    def _awaits_other_device(self, account_id: str, presence: Presence, time_ms: int) -> bool:
        """A new leader gives the device that has the turn half a lease to poll first."""
        turn = self._state.find_pending_turn(account_id)
        if turn is None or presence.turn_id or presence.weights_hash or not presence.is_available:
            return False
        return time_ms - self._start_ms < self._state.get_terms(turn).lease_ms // 2

    def expect_poll(self, account_id: str, interval_ms: int) -> None:
        """Keep the account online until one lease after its next poll is due."""
        if device := self._devices.get(account_id):
            timeout_ms = min(self._get_lease_ms(account_id), _MAX_PRESENCE_TIMEOUT_MS)
            device.offline_ms = device.last_poll_ms + interval_ms + timeout_ms

    def find_online_device(self, account_id: str, time_ms: int) -> Device | None:
        device = self._devices.get(account_id)
        if device is None or time_ms >= device.offline_ms or not device.presence.is_available:
            return None
        # The parameters may have changed since its last poll.
        refusal = find_poll_refusal(self._state, account_id, device.presence.client_version)
        return None if refusal else device

    def record_failures(self, account_id: str, count: int) -> None:
        """Record wasted calls. From the second one on, defer the account.

        It misses 3, 15, 63, ... rounds of the online queue. The ledger's ticket is unchanged.
        """
        deferral = self._deferrals.setdefault(account_id, _Deferral())
        deferral.failure_count = min(deferral.failure_count + count, _MAX_FAILURE_COUNT)
        round_count = 4 ** (deferral.failure_count - 1) - 1
        deferral.end_turn_count = len(self._state.turns) + round_count * self.online_count

    def record_success(self, account_id: str) -> None:
        """An assignment ends a deferral for wasted calls, and cancels one failure."""
        if (deferral := self._deferrals.pop(account_id, None)) and deferral.failure_count > 1:
            self._deferrals[account_id] = _Deferral(deferral.failure_count - 1)

    def is_deferred(self, account_id: str) -> bool:
        deferral = self._deferrals.get(account_id)
        has_wasted_calls = deferral is not None and len(self._state.turns) < deferral.end_turn_count
        return has_wasted_calls or self._state.is_deferred(account_id)

    def find_deferral(self, account_id: str, time_ms: int) -> QueueDeferral | None:
        if not self.is_deferred(account_id):
            return None
        end_turn_count = self._deferrals.get(account_id, _Deferral()).end_turn_count
        return QueueDeferral(
            max(self._state.get_deferral_end_ms(account_id) - time_ms, 0),
            max(end_turn_count - len(self._state.turns), 0),
        )

    def find_rank_number(self, account_id: str) -> int | None:
        """Return the number that orders the account in the queue, or None without a ticket."""
        if (ticket := self._state.tickets.get(account_id)) is None:
            return None
        if self.is_deferred(account_id):
            return ticket.number + _DEFERRAL_OFFSET
        return ticket.number + _SPONSORED_OFFSET * self._state.is_sponsored(account_id)

    def get_position(self, rank_number: int, time_ms: int) -> int:
        """Return the number of more senior online tickets, as of their last polls."""
        self._remove_offline_accounts(time_ms)
        position = self._count_ranks_below(rank_number)
        funded_count = self._count_ranks_below(_SPONSORED_OFFSET)
        if rank_number < _SPONSORED_OFFSET:
            sponsored_count = self._count_ranks_below(_DEFERRAL_OFFSET) - funded_count
            return position + min(position, sponsored_count)
        if rank_number < _DEFERRAL_OFFSET:
            return min(position, 2 * (position - funded_count))
        return position

    def _count_ranks_below(self, rank_number: int) -> int:
        return bisect.bisect_left(self._ranking, (rank_number, ""))

    def list_sponsored_accounts(self, count: int, time_ms: int) -> list[str]:
        """Return up to `count` senior accounts of the sponsored queue."""
        start, stop = map(self._count_ranks_below, (_SPONSORED_OFFSET, _DEFERRAL_OFFSET))
        return [
            account_id
            for number, account_id in self._ranking[start : min(start + count, stop)]
            if number == self.find_rank_number(account_id)
            and self.find_online_device(account_id, time_ms)
        ]

    def list_senior_accounts(self, count: int, time_ms: int) -> list[str]:
        """Return up to `count` online accounts with the lowest ticket numbers, in that order."""
        self._remove_offline_accounts(time_ms)
        seniors: list[tuple[int, str]] = []
        while len(seniors) < min(count, len(self._ranking)):
            number, account_id = self._ranking[len(seniors)]
            current_number = self.find_rank_number(account_id)
            if current_number == number and self.find_online_device(account_id, time_ms):
                seniors.append((number, account_id))
            else:
                self._set_rank(account_id, None if current_number == number else current_number)
                del seniors[bisect.bisect_left(seniors, (current_number or number, "")) :]
        return [
            account_id for _, account_id in self._restrict_after_election(seniors, count, time_ms)
        ]

    def _restrict_after_election(
        self, seniors: list[tuple[int, str]], count: int, time_ms: int
    ) -> list[tuple[int, str]]:
        """The first accounts that a new leader hears from may be far behind the front.

        They are left out until the front has polled, unless it is silent for one lease. Devices
        that the previous leader had called come first, so that their downloads are not wasted.
        """
        parameters, elapsed_ms = self._state.parameters, time_ms - self._start_ms
        front_poll_ms = parameters.turn_duration_ms // 4 + self._timeout_ms
        if self._front_number is None or elapsed_ms >= front_poll_ms:
            return seniors
        front = [
            item for item in seniors if item[0] & ~_SPONSORED_OFFSET <= self._front_number + count
        ]
        if elapsed_ms < parameters.heartbeat_interval_ms:
            return [item for item in front if self._devices[item[1]].claims_call]
        return front if front or elapsed_ms < self._timeout_ms else seniors

    def _set_rank(self, account_id: str, number: int | None) -> None:
        previous_number = self._ranked_numbers[account_id]
        if number == previous_number:
            return
        if previous_number is not None:
            del self._ranking[bisect.bisect_left(self._ranking, (previous_number, account_id))]
        if number is not None:
            bisect.insort(self._ranking, (number, account_id))
        self._ranked_numbers[account_id] = number

    def _remove_offline_accounts(self, time_ms: int) -> None:
        while self._expiry_heap and self._expiry_heap[0][0] <= time_ms:
            _, account_id = heapq.heappop(self._expiry_heap)
            if device := self.find_online_device(account_id, time_ms):
                heapq.heappush(self._expiry_heap, (device.offline_ms, account_id))
            else:
                self._set_rank(account_id, None)
                del self._ranked_numbers[account_id]
