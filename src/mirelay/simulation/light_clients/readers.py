"""Sends reads at Poisson times, with accounts and versions chosen by Zipf's law."""

import asyncio
import contextlib
import gc
import random
import time
from typing import NoReturn

import msgspec

from mirelay.client.calls import Attempt, Observer
from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.network_client import NetworkClient
from mirelay.simulation.cluster.client_process import run_client
from mirelay.simulation.history import HistoryWriter, ReadsTimed
from mirelay.simulation.light_clients.accounts import (
    RECORD_INTERVAL_S,
    LightAccounts,
    LightProcessConfig,
)
from mirelay.simulation.load.zipf import draw_zipf_index
from mirelay.simulation.recorder import ExchangeRecorder

_READS_PER_CLIENT_SECOND = 10
_MAX_REMEMBERED_COUNT = 100_000


class DuplicateFilter:
    """Drops a read from the history only if that cannot hide a violation from the checker.

    That is so if the client has already seen this index and no higher one, and some client of the
    process has recorded the same response to the same request at this index.
    """

    def __init__(self) -> None:
        self._recorded: set[tuple[str, int | None, bytes]] = set()

    def wrap_observer(self, observer: Observer) -> Observer:
        highest_index = 0

        def observe_attempt(attempt: Attempt) -> None:
            nonlocal highest_index
            if attempt.status == 200 and attempt.failure is None:
                key = (attempt.path, attempt.index, msgspec.json.encode(attempt.response))
                if attempt.index == highest_index and key in self._recorded:
                    return
                if len(self._recorded) == _MAX_REMEMBERED_COUNT:
                    self._recorded.clear()
                self._recorded.add(key)
                highest_index = max(highest_index, attempt.index or 0)
            observer(attempt)

        return observe_attempt


class ReadLoad:
    """Latency counts from the scheduled time, so it includes the wait behind a slow response."""

    def __init__(self, config: LightProcessConfig, history: HistoryWriter) -> None:
        self._accounts = LightAccounts(config, history)
        self._config = config
        self._generator = random.Random(f"{self._config.seed}/{self._config.name}")
        self._filter = DuplicateFilter()
        self._latencies_us: list[int] = []
        self._head_version = 0

    async def run(self) -> NoReturn:
        config = self._config
        rate = config.settings.reads_per_second / config.reader_process_count
        client_count = max(1, round(rate / _READS_PER_CLIENT_SECOND))
        async with contextlib.AsyncExitStack() as stack:
            checked_count = config.settings.checked_reader_share * client_count
            clients = [
                await self._connect_client(index, index < checked_count, stack)
                for index in range(client_count)
            ]
            gc.freeze()
            self._accounts.report_ready()
            await run_until_first_exit(
                self._record_latencies(),
                *(self._send_reads(client, rate / client_count) for client in clients),
            )

    async def _connect_client(
        self, index: int, is_checked: bool, stack: contextlib.AsyncExitStack
    ) -> NetworkClient:
        """Open one connection to each replica, in sequence, and measure its latency."""
        recorder = ExchangeRecorder(self._accounts.history, f"{self._config.name}-{index}")
        observer = self._filter.wrap_observer(recorder) if is_checked else None
        client = self._accounts.create_client(observer)
        await stack.enter_async_context(client)
        for _ in range(2 * client.replica_count):
            await client.get_head()
        return client

    async def _send_reads(self, client: NetworkClient, rate: float) -> NoReturn:
        reads = (self._read_account, self._read_version, self._read_head, NetworkClient.get_status)
        due_s = time.monotonic()
        while True:
            due_s += self._generator.expovariate(rate)
            await asyncio.sleep(due_s - time.monotonic())
            [read] = self._generator.choices(reads, weights=(5, 2, 2, 1))
            await read(client)
            self._latencies_us.append(round((time.monotonic() - due_s) * 1e6))

    async def _read_account(self, client: NetworkClient) -> object:
        index = draw_zipf_index(self._generator, self._config.settings.registered_count)
        return await client.get_account(self._accounts.get_account_id(index))

    async def _read_version(self, client: NetworkClient) -> object:
        version = self._head_version - draw_zipf_index(self._generator, self._head_version + 1)
        return await client.get_versions(version, 1)

    async def _read_head(self, client: NetworkClient) -> object:
        head = await client.get_head()
        self._head_version = max(self._head_version, head.version)
        return head

    async def _record_latencies(self) -> NoReturn:
        while True:
            await asyncio.sleep(RECORD_INTERVAL_S)
            record = ReadsTimed(time.monotonic(), tuple(self._latencies_us))
            self._latencies_us.clear()
            self._accounts.history.write_record(record)


if __name__ == "__main__":
    run_client(lambda config, history: ReadLoad(config, history).run(), LightProcessConfig)
