"""Who is online. This is soft state: a new leader rebuilds it from the next polls."""

import bisect
from dataclasses import dataclass

from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import Presence
from mirelay.protocol.errors import ErrorCode, RequestError

_RANKING_INTERVAL_MS = 1000


@dataclass(slots=True)
class Device:
    presence: Presence
    heard_ms: int
    offline_ms: int  # When the device counts as offline without another poll.


class PresenceTable:
    def __init__(self, state: LedgerState) -> None:
        self._state = state
        self._devices: dict[str, Device] = {}
        self._online_ids: dict[str, None] = {}  # An ordered set, so that draws are reproducible.
        self._ticket_numbers: list[int] = []
        self._ranked_ms = -_RANKING_INTERVAL_MS

    @property
    def online_count(self) -> int:
        return len(self._online_ids)

    def record_poll(self, account_id: str, presence: Presence, time_ms: int) -> None:
        """Refuse a replayed poll, and a second device while the first one is active."""
        lease_ms = self._state.parameters.lease_ms
        device = self._devices.get(account_id)
        if device is not None and device.presence.device_id != presence.device_id:
            if time_ms - device.heard_ms < lease_ms:
                raise RequestError(
                    ErrorCode.ACCOUNT_IN_USE,
                    f"Device {device.presence.device_id} is using account {account_id}.",
                )
        elif device is not None and presence.sequence <= device.presence.sequence:
            raise RequestError(
                ErrorCode.STALE_SEQUENCE,
                f"sequence={presence.sequence} is not above {device.presence.sequence}.",
            )
        self._devices[account_id] = Device(presence, time_ms, time_ms + lease_ms)
        self._online_ids[account_id] = None

    def expect_poll(self, account_id: str, interval_ms: int) -> None:
        """Keep the account online until one lease after its next poll is due."""
        if device := self._devices.get(account_id):
            device.offline_ms = device.heard_ms + interval_ms + self._state.parameters.lease_ms

    def find_online_device(self, account_id: str, time_ms: int) -> Device | None:
        device = self._devices.get(account_id)
        return device if device is not None and time_ms < device.offline_ms else None

    def list_queued_accounts(self, time_ms: int) -> list[str]:
        """Return the online accounts that have a ticket, and forget the offline ones."""
        self._online_ids = {
            account_id: None
            for account_id in self._online_ids
            if time_ms < self._devices[account_id].offline_ms
        }
        return [account_id for account_id in self._online_ids if account_id in self._state.tickets]

    def get_position(self, ticket_number: int, time_ms: int) -> int:
        """Return the number of more senior online tickets, as of the last second."""
        if time_ms - self._ranked_ms >= _RANKING_INTERVAL_MS:
            self._ranked_ms = time_ms
            self._ticket_numbers = sorted(
                self._state.tickets[account_id].number
                for account_id in self.list_queued_accounts(time_ms)
            )
        return bisect.bisect_left(self._ticket_numbers, ticket_number)
