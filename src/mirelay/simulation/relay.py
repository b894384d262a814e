"""Drives a serving network from its first assignment until every turn is settled."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from msgspec.structs import replace

from mirelay.client.concurrency import run_concurrently
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.commands import ChangeParameters, FundPool, SetPaused
from mirelay.protocol.network import DEFAULT_PIPELINE_DEPTH
from mirelay.protocol.signing import SigningKey
from mirelay.simulation.actors.pool import PoolObserver
from mirelay.simulation.actors.population import Population
from mirelay.simulation.actors.schedule import get_release_limit
from mirelay.simulation.faults.injector import FaultInjector
from mirelay.simulation.history import EventsObserved, HistoryWriter
from mirelay.simulation.observers.event_printer import EventPrinter
from mirelay.simulation.progress import LedgerFeed, RunProgress, follow_ledger, select_events
from mirelay.simulation.scenario import Scenario

_WATCHDOG_INTERVAL_S = 0.25
_MAX_START_S = 120  # From a scripted account's release to its ticket.
_NO_GAIN_MESSAGE = "The network paused at version {}, because its validators measure no gain."


class RunStalledError(TimeoutError):
    """No version was accepted and no accepted turn was settled within the stall timeout."""


class Relay:
    def __init__(
        self,
        scenario: Scenario,
        client: NetworkClient,
        operator_key: SigningKey,
        population: Population,
        pool: PoolObserver,
        expected_turn_count: int,
        printer: EventPrinter,
        progress: RunProgress,
        injector: FaultInjector | None,
        history: HistoryWriter,
    ) -> None:
        self.progress = progress
        self._injector = injector
        self._scenario = scenario
        self._client = client
        self._operator_key = operator_key
        self._population = population
        self._pool = pool
        self._expected_turn_count = expected_turn_count
        start_version_count = int(_MAX_START_S * DEFAULT_PIPELINE_DEPTH / scenario.turn_seconds)
        self._pause_version = max(
            get_release_limit(replace(scenario, turn_count=expected_turn_count)),
            expected_turn_count - start_version_count,
        )
        self._printer = printer
        self._history = history
        self._is_funded = False
        self._has_paused = False  # Any other pause is the operator's, who also ends it.
        self._max_version: int | None = None

    async def run(self) -> None:
        injector = self._injector
        feed = injector.follow_ledger() if injector else follow_ledger(self._client)
        async with contextlib.aclosing(feed):
            await run_concurrently(
                [self._follow_turns(feed), *([injector.run()] if injector else [])]
            )
        await self._printer.wait_until_printed()

    async def _follow_turns(self, feed: LedgerFeed) -> None:
        progress, turn_count = self.progress, self._scenario.turn_count
        async for entries, now_s in feed:
            if events := select_events(entries):
                self._history.write_record(EventsObserved(now_s, events))
            for event in events:
                progress.apply_event(event, now_s)
                self._printer.add_event(event)
            self._pool.apply_entries(entries)
            is_over = progress.accepted_count >= turn_count or (
                self._must_end_early() and progress.is_paused
            )
            if not (progress.has_gain or progress.open_ids):
                self._printer.print_line(_NO_GAIN_MESSAGE.format(progress.head_version))
                break
            if is_over and not progress.open_ids and not self._is_injecting():
                break
            await self._limit_versions()
            await self._fund_pool_when_ready()
            self._population.release_vanishing_holders(progress.head_version)
            await self._update_pause()

    async def watch_for_stall(self, check_processes: Callable[[], None]) -> None:
        timeout_s = self._scenario.get_stall_timeout_s()
        last_counts, last_progress_s = (0, 0, 0, 0), time.monotonic()
        while time.monotonic() - last_progress_s < timeout_s:
            await asyncio.sleep(_WATCHDOG_INTERVAL_S)
            check_processes()
            progress = self.progress
            if self._injector:
                has_turns = bool(progress.pending_ids) or not self._is_at_limit()
                self._injector.are_turns_exhausted = not has_turns
            counts = (
                progress.accepted_count,
                len(progress.queued_ids),  # A pool advances even if no turn is accepted.
                len(progress.open_ids - progress.pending_ids),
                self._injector.fired_count if self._injector and self._is_at_limit() else 0,
            )
            if counts != last_counts or (progress.is_paused and not self._has_paused):
                last_counts, last_progress_s = counts, time.monotonic()
        cause = "A majority of the replicas and one validator must be running."
        if self._injector and self._injector.are_turns_exhausted and self._is_injecting():
            cause = (
                f"The last turn waits for the faults, of which {self._injector.fired_count} have "
                "fired. If the triggers or targets of the others need a turn, raise turn_count."
            )
        raise RunStalledError(
            f"The run stalled: no turn was accepted or paid for {timeout_s:g} s, with "
            f"{self.progress.accepted_count} of {self._scenario.turn_count} turns accepted and "
            f"turns {sorted(self.progress.open_ids)} open. {cause}"
            + (f" {self._injector.describe_active_faults()}" if self._injector else "")
        )

    async def _fund_pool_when_ready(self) -> None:
        """An empty pool blocks assignment, which keeps process start-up out of the measurements."""
        if not self._is_funded and self._pool.is_ready(self.progress.queued_ids):
            parameters = (await self._client.get_genesis()).parameters
            amount = parameters.max_reward * self._scenario.turn_count
            await self._client.submit_request(self._operator_key, FundPool(amount))
            self._is_funded = True

    async def _limit_versions(self) -> None:
        """The last turn follows the faults, so that it shows progress after healing."""
        progress, turn_count = self.progress, self._scenario.turn_count
        if self._is_injecting():
            turn_count = max(self._expected_turn_count - 1, 1)
        restore_count = progress.head_version - progress.accepted_count
        if (max_version := turn_count + restore_count) != self._max_version:
            status = await self._client.get_status()
            parameters = replace(status.parameters, max_version=max_version)
            request = ChangeParameters(status.parameters_revision + 1, parameters, "End of the run")
            await self._client.submit_request(self._operator_key, request)
            self._max_version = max_version

    async def _update_pause(self) -> None:
        should_pause = self._must_end_early() or self._is_schedule_late()
        # The next page of the ledger includes the request, because reads are monotonic.
        if should_pause != self.progress.is_paused and (should_pause or self._has_paused):
            await self._client.submit_request(self._operator_key, SetPaused(should_pause))
            self._has_paused = should_pause

    def _must_end_early(self) -> bool:
        return self._pool.is_exhausted or self._is_time_limit_exceeded()

    def _is_time_limit_exceeded(self) -> bool:
        limit_s = self._scenario.time_limit_seconds
        first_turn = next(iter(self.progress.turns.values()), None)
        return bool(limit_s and first_turn and time.monotonic() > first_turn.assigned_s + limit_s)

    def _is_injecting(self) -> bool:
        return self._injector is not None and not self._injector.is_finished

    def _is_at_limit(self) -> bool:
        return self.progress.head_version == self._max_version or self._must_end_early()

    def _is_schedule_late(self) -> bool:
        """With very short turns, the run could end while a scripted account is still starting."""
        progress = self.progress
        return progress.accepted_count >= self._pause_version and not (
            self._population.list_running_accounts() <= progress.queued_ids
        )
