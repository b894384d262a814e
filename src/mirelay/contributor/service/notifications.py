"""Announces turns, payments and problems on the desktop."""

import asyncio
import logging

from desktop_notifier import DesktopNotifier
from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.service.settings import load_progress, save_progress
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.receipts import create_turn_receipt

_NOTIFICATION_TIMEOUT_S = 10
_MIN_SETTLEMENT_INTERVAL_S, _MAX_SETTLEMENT_INTERVAL_S = 1, 300

_logger = logging.getLogger(__name__)


class Announcer:
    """Announces each settlement and each problem once, across the service's processes."""

    def __init__(self, directory: StateDirectory) -> None:
        self._directory = directory

    async def send_notification(self, title: str, message: str) -> None:
        _logger.warning("%s: %s", title, message)
        try:
            async with asyncio.timeout(_NOTIFICATION_TIMEOUT_S):
                await DesktopNotifier("Mirelay").send(title, message)
        except TimeoutError:
            _logger.warning("The desktop did not accept the notification.")

    async def announce_problem(self, problem: str | None) -> None:
        """None records that the problem has ended."""
        if (progress := load_progress(self._directory)).problem != problem:
            save_progress(self._directory, replace(progress, problem=problem))
            if problem is not None:
                await self.send_notification("Mirelay is waiting for you", problem)

    async def announce_settlements(self, client: NetworkClient) -> None:
        """Return once every existing turn of the account has settled."""
        directory, interval_s = self._directory, _MIN_SETTLEMENT_INTERVAL_S
        account = await client.get_account_or_empty(directory.load_key().public_key)
        announced_id = load_progress(directory).announced_turn_id
        for turn_id in (item for item in account.turn_ids if item > announced_id):
            while (turn := await client.get_turn(turn_id)).settlement is None:
                await asyncio.sleep(interval_s)
                interval_s = min(2 * interval_s, _MAX_SETTLEMENT_INTERVAL_S)
            receipt = create_turn_receipt(turn)
            await self.send_notification(
                f"Turn {turn_id} earned {receipt.reward} credits", receipt.summary
            )
            save_progress(directory, replace(load_progress(directory), announced_turn_id=turn_id))
