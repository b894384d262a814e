"""Keeps the online light accounts polling on their own connections.

Each holds a ticket, and polls at the interval that the leader sets for its position. It cannot
train, so it declines calls, as a laptop on battery does. `population.hostile_tickets` adds tickets
that accept calls and waste them.
"""

import asyncio
import contextlib
import gc
import random
import time
from typing import NoReturn

from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.api import Presence
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import CLIENT_VERSION, Parameters
from mirelay.scheduling.scheduler import compute_waiting_interval_ms
from mirelay.simulation.cluster.client_process import run_client
from mirelay.simulation.history import HistoryWriter, PollsCounted
from mirelay.simulation.light_clients.accounts import (
    RECORD_INTERVAL_S,
    LightAccounts,
    LightProcessConfig,
)
from mirelay.simulation.light_clients.process_limits import prepare_for_many_connections
from mirelay.simulation.light_clients.surge import Surge
from mirelay.simulation.performance.hardware import TARGET_TURN_S, LinkProfile
from mirelay.simulation.performance.shaping import AccessLink
from mirelay.simulation.recorder import ExchangeRecorder

_METERED_CLIENT_COUNT = 40
_METERED_LINK = LinkProfile(downlink_bytes_s=1e9, uplink_bytes_s=1e9, round_trip_s=0.0)


class _WaitingClient:
    def __init__(self, accounts: LightAccounts, index: int, urls: tuple[str, ...]) -> None:
        self.poll_count = 0
        self._accounts = accounts
        self._index = index
        self._urls = urls
        self._key = accounts.derive_key(index)
        self._recorder = ExchangeRecorder(accounts.history, f"waiting-{index}")
        self._ledger_index = 0

    async def run(self, interval_s: float, phase: float, surge: Surge | None = None) -> NoReturn:
        """Each call has a new `NetworkClient`, which has no connection and knows no leader."""
        client = self._accounts.create_client(self._recorder, self._urls, self._ledger_index)
        try:
            async with client:
                if surge is not None:
                    await self._send_poll(client)
                    await surge.handle_reconnect(client, self._index)
                due_s = time.monotonic() + phase * interval_s
                while True:
                    await asyncio.sleep(due_s - time.monotonic())
                    due_s = time.monotonic() + interval_s
                    await self._send_poll(client)
        finally:
            self._ledger_index = client.index

    async def _send_poll(self, client: NetworkClient) -> None:
        try:
            await client.send_presence(self._key, self._create_presence)
        except RequestError as error:
            if error.code is not ErrorCode.STALE_SEQUENCE:  # A later attempt arrived first.
                raise

    def _create_presence(self) -> Presence:
        self.poll_count += 1
        return Presence(
            self._key.public_key[:32],
            self.poll_count,
            client_version=CLIENT_VERSION,
            is_available=False,
        )


async def run_waiting_clients(config: LightProcessConfig, history: HistoryWriter) -> None:
    """Each process has the accounts whose index is its own modulo the number of processes."""
    accounts = LightAccounts(config, history)
    indices = range(config.index, config.settings.online_count, config.waiting_process_count)
    prepare_for_many_connections()
    async with accounts.create_client(None) as client:
        parameters = (await client.get_genesis()).parameters
    if config.settings.use_target_intervals:
        parameters = _scale_turn_duration(parameters, TARGET_TURN_S / config.turn_seconds)
    generator = random.Random(f"{config.seed}/{config.name}")
    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        clients, links = await _create_clients(accounts, indices, stack)

        def start_clients(surge: Surge | None) -> list[asyncio.Task[NoReturn]]:
            intervals_s = (compute_waiting_interval_ms(parameters, i) / 1000 for i in indices)
            return [
                tasks.create_task(client.run(interval_s, generator.random(), surge))
                for client, interval_s in zip(clients, intervals_s, strict=True)
            ]

        client_tasks = start_clients(None)
        accounts.report_ready()
        gc.freeze()  # A collection that scans thousands of clients would delay all their polls.
        tasks.create_task(_record_polls(accounts, clients, links))
        if config.settings.surge is not None:
            surge = Surge(accounts, config.settings.surge)
            await surge.wait_for_start()
            for task in client_tasks:
                task.cancel()
            await asyncio.gather(*client_tasks, return_exceptions=True)
            start_clients(surge)
            await surge.record_result()


def _scale_turn_duration(parameters: Parameters, factor: float) -> Parameters:
    names = ("turn_duration_ms", "turn_timeout_ms")
    return replace(
        parameters, **{name: round(factor * getattr(parameters, name)) for name in names}
    )


async def _create_clients(
    accounts: LightAccounts, indices: range, stack: contextlib.AsyncExitStack
) -> tuple[list[_WaitingClient], list[AccessLink]]:
    """Return the clients in queue order, and the links that count the bytes of an even sample."""
    stride = max(1, accounts.config.settings.online_count // _METERED_CLIENT_COUNT)
    clients, links = [], []
    for index in indices:
        urls = accounts.invite.urls
        if index % stride == stride // 2:
            links.append(AccessLink(_METERED_LINK))
            stack.push_async_callback(links[-1].close)
            urls = await links[-1].start_proxies(urls)
        clients.append(_WaitingClient(accounts, index, urls))
    return clients, links


async def _record_polls(
    accounts: LightAccounts, clients: list[_WaitingClient], links: list[AccessLink]
) -> NoReturn:
    while True:
        await asyncio.sleep(RECORD_INTERVAL_S)
        poll_count = sum(client.poll_count for client in clients)
        byte_counts = tuple(link.byte_count for link in links)
        accounts.history.write_record(
            PollsCounted(accounts.config.name, time.monotonic(), poll_count, byte_counts)
        )


if __name__ == "__main__":
    run_client(run_waiting_clients, LightProcessConfig)
