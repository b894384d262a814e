"""One process of the background service (journal/background-service.md).

It exits after each turn, which returns torch's memory. The service manager starts the next one.
"""

import asyncio
import contextlib
import logging
import math
import os
from pathlib import Path
from typing import NoReturn

import click

from mirelay.cli.common import report_expected_errors, run_command
from mirelay.cli.receipt_printer import ReceiptPrinter
from mirelay.cli.sessions import Session, create_limits
from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.client.proxies import use_system_proxies
from mirelay.contributor.battery import CHECK_INTERVAL_S, is_on_battery
from mirelay.contributor.data_stamps import read_data_stamps
from mirelay.contributor.host import Contributor
from mirelay.contributor.selections import load_selection
from mirelay.contributor.service.local_time import read_local_time
from mirelay.contributor.service.notifications import Announcer
from mirelay.contributor.service.settings import ServiceSettings
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import TaskSpecification
from mirelay.storage.files import DirectoryLockedError
from mirelay.weights.parallel import limit_core_count

_OUTAGE_RETRY_DELAY_S = 120
_PROBLEM_RETRY_DELAY_S = 3600  # The operator can also end a problem, such as a missing deposit.
_MIN_SCAN_INTERVAL_S = 10
_MAX_SCAN_TIME_SHARE = 0.003

_logger = logging.getLogger(__name__)


async def fetch_turn_ids(directory: StateDirectory) -> tuple[int, ...]:
    async with directory.create_client() as client:
        return (await client.get_account_or_empty(directory.load_key().public_key)).turn_ids


class ServiceProcess:
    def __init__(self, directory: StateDirectory, settings: ServiceSettings) -> None:
        self._directory = directory
        self._settings = settings
        self._data_path = Path(os.fsdecode(settings.data_path))
        self._announcer = Announcer(directory)
        self._task: TaskSpecification | None = None
        self._data_state = 0
        if (thread_count := settings.environment.get("OMP_NUM_THREADS", "")).isdecimal():
            limit_core_count(int(thread_count))

    def run_once(self) -> None:
        """Take a turn or, if that is impossible, wait until another attempt may succeed."""
        with use_system_proxies():  # The root command read them before the stored environment.
            self._attempt_turn()

    def _attempt_turn(self) -> None:
        try:
            with report_expected_errors():
                self._task = run_command(self._fetch_task(), is_final=False)
                self._data_state = self._read_data_state()  # First, so that no change is missed.
                self._take_turn()
        except click.ClickException as error:
            _logger.warning("No turn: %s", error.message)
            if isinstance(error.__cause__, NetworkUnavailableError | DirectoryLockedError):
                run_command(asyncio.sleep(_OUTAGE_RETRY_DELAY_S))
            else:
                run_command(self._wait_for_remedy(error.message))

    async def _fetch_task(self) -> TaskSpecification:
        try:
            async with self._directory.create_client() as client:
                return (await client.get_genesis()).task
        except NetworkUnavailableError as error:
            _logger.warning("Waiting for the network: %s", error)
        async with self._directory.create_client(timeout_s=math.inf) as client:
            return (await client.get_genesis()).task

    def _take_turn(self) -> None:
        settings = self._settings
        run_command(self._require_successful_turns(), is_final=False)
        with self._directory.lock_device() as device:
            limits = create_limits(**settings.limits)
            session = Session(device, self._data_path, settings.trusted_task, limits)
            session.watchers.append(self._watch_contributor)
            session.watchers.append(lambda contributor: self._watch_settlements(contributor.client))
            session.run_contribution(1, settings.max_deposit, allow_battery=True, as_json=False)

    async def _require_successful_turns(self) -> None:
        """Apply the limit of `contribute` on failures to all turns since the installation."""
        check_turn = ReceiptPrinter(as_json=True, print_text=lambda text: None)
        async with self._directory.create_client() as client:
            for turn_id in reversed(await fetch_turn_ids(self._directory)):
                turn = await client.get_turn(turn_id)
                if turn_id <= self._settings.previous_turn_id or turn.reward:
                    return
                try:
                    check_turn(turn)
                except click.ClickException as error:
                    advice = "Then run `mirelay service install DATA` again."
                    raise click.ClickException(f"{error.message} {advice}") from error

    async def _watch_contributor(self, contributor: Contributor) -> NoReturn:
        contributor.set_availability(self._may_start_turn())  # Before the first poll.
        announcer, announced_id = self._announcer, None
        while True:
            if contributor.core.reply is not None:
                await announcer.announce_problem(None)
            if (turn := contributor.core.turn) is not None and turn.turn_id != announced_id:
                announced_id = turn.turn_id
                await announcer.send_notification(
                    f"Turn {announced_id} has started", "Keep this computer on and online."
                )
            await asyncio.sleep(CHECK_INTERVAL_S)
            contributor.set_availability(await asyncio.to_thread(self._may_start_turn))

    async def _watch_settlements(self, client: NetworkClient) -> None:
        """It never returns. The next attempt at a turn reports any lasting error."""
        with contextlib.suppress(click.ClickException), report_expected_errors():
            await self._announcer.announce_settlements(client)
        await asyncio.Event().wait()

    def _may_start_turn(self) -> bool:
        is_in_hours = self._settings.hours.includes_time(read_local_time())
        return is_in_hours and (self._settings.allows_battery or not is_on_battery())

    async def _wait_for_remedy(self, problem: str) -> None:
        await self._announcer.announce_problem(problem)
        async with self._directory.create_client(timeout_s=math.inf) as client:
            await run_until_first_exit(
                self._watch_settlements(client),
                self._wait_for_data_change(),
                asyncio.sleep(_PROBLEM_RETRY_DELAY_S),
            )

    async def _wait_for_data_change(self) -> None:
        get_time, scan_s, new_state = asyncio.get_running_loop().time, 0.0, self._data_state
        while new_state == self._data_state:
            await asyncio.sleep(max(_MIN_SCAN_INTERVAL_S, scan_s / _MAX_SCAN_TIME_SHARE))
            start_time = get_time()
            new_state = await asyncio.to_thread(self._read_data_state)
            scan_s = get_time() - start_time

    def _read_data_state(self) -> int:
        """Return a hash of the selected files, or 0 if they are unknown."""
        if self._task is not None:
            with (
                contextlib.suppress(ValueError, OSError),
                load_selection(self._directory, self._data_path).activate(),
            ):
                return hash(read_data_stamps(self._task, self._data_path))
        return 0
