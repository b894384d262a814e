"""Registers the light accounts, and keeps the online ones polling on their own connections.

Usage: `python -m mirelay.simulation.performance.waiting CONFIG`.

A ticket of a client that cannot train would be drawn, and would block a call until its timeout.
So the online clients hold tickets only before the first turn. Each learns there the poll interval
of its position, leaves the queue, and keeps that interval. See journal/handoff-roofline.md.
"""

import asyncio
import contextlib
import gc
import random
import resource
import sys
import time
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import NoReturn

from mirelay.client.concurrency import run_concurrently
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.api import Presence
from mirelay.protocol.commands import JoinQueue, LeaveQueue, RedeemVoucher
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.types import T
from mirelay.simulation.history import PollsCounted
from mirelay.simulation.performance.hardware import TARGET_TURN_S, LinkProfile
from mirelay.simulation.performance.light_accounts import (
    READY_STAGE,
    RECORD_INTERVAL_S,
    LightAccounts,
)
from mirelay.simulation.performance.shaping import AccessLink
from mirelay.simulation.recorder import ExchangeRecorder

_REGISTERING_COUNT = 32
# More handshakes at once delay replies past the hedge delay, which opens yet more connections.
_CONNECTING_COUNT = 4
_METERED_CLIENT_COUNT = 40
_METERED_LINK = LinkProfile(downlink_bytes_s=1e9, uplink_bytes_s=1e9, round_trip_s=0.0)
_MAX_INTERVAL_S = 300.0  # The scheduler's limit, at any turn duration.
_SPARE_DESCRIPTOR_COUNT = 2048


class _WaitingClient:
    def __init__(self, client: NetworkClient, key: SigningKey) -> None:
        self.poll_count = 0
        self._is_interval_fixed = False
        self._client = client
        self._key = key
        self._interval_s = 0.0

    async def join_queue(self) -> None:
        await self._client.submit_request(self._key, JoinQueue())
        await self._send_poll()

    def fix_interval(self, factor: float) -> None:
        self._interval_s = min(factor * self._interval_s, _MAX_INTERVAL_S)
        self._is_interval_fixed = True

    async def leave_queue(self) -> None:
        await self._client.submit_request(self._key, LeaveQueue())

    async def poll_forever(self, phase: float) -> NoReturn:
        due_s = time.monotonic() + phase * self._interval_s
        while True:
            await asyncio.sleep(due_s - time.monotonic())
            start_s = time.monotonic()
            await self._send_poll()
            due_s = start_s + self._interval_s

    async def _send_poll(self) -> None:
        reply = await self._client.send_presence(self._key, self._create_presence)
        if not self._is_interval_fixed:
            self._interval_s = reply.poll_interval_ms / 1000

    def _create_presence(self) -> Presence:
        self.poll_count += 1
        return Presence(self._key.public_key[:32], self.poll_count)


async def run_waiting_clients(accounts: LightAccounts) -> None:
    """Each process has the accounts whose index is its own modulo the number of processes."""
    config = accounts.config
    indices = range(config.index, config.settings.online_count, config.waiting_process_count)
    _raise_descriptor_limit(len(indices))
    ledger_index = await _register_accounts(accounts)
    await config.create_barrier("registered").arrive_and_wait(config.index)
    generator = random.Random(f"{config.seed}/{config.name}")
    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        clients, links = await _create_clients(accounts, indices, stack)
        gc.freeze()  # A collection that scans thousands of clients would delay all their polls.
        queued_polls = []

        async def start_client(client: _WaitingClient) -> None:
            await client.join_queue()
            queued_polls.append(tasks.create_task(client.poll_forever(generator.random())))

        await _apply_to_each(start_client, clients, _CONNECTING_COUNT)
        await config.create_barrier("queued").arrive_and_wait(config.index)
        factor = TARGET_TURN_S / config.turn_seconds if config.settings.use_target_intervals else 1
        for task in queued_polls:
            task.cancel()
        for client in clients:
            client.fix_interval(factor)
        await _apply_to_each(_WaitingClient.leave_queue, clients, _CONNECTING_COUNT)
        for client in clients:
            tasks.create_task(client.poll_forever(generator.random()))
        await config.create_barrier(READY_STAGE).arrive_and_wait(config.index, ledger_index)
        await _record_polls(accounts, clients, links)


async def _register_accounts(accounts: LightAccounts) -> int:
    """Return a ledger index that includes every registration."""
    config = accounts.config
    recorder = ExchangeRecorder(accounts.history, f"registration-{config.index}")
    async with accounts.create_client(recorder) as client:
        deposit = (await client.get_genesis()).parameters.deposit

        async def register_account(index: int) -> None:
            # Balances differ, so that the checker notices a read of the wrong account.
            request = RedeemVoucher(accounts.operator.issue_voucher(deposit + index))
            await client.submit_request(accounts.derive_key(index), request)

        indices = range(
            config.index, config.settings.registered_count, config.waiting_process_count
        )
        await _apply_to_each(register_account, indices, _REGISTERING_COUNT)
        return client.index


async def _create_clients(
    accounts: LightAccounts, indices: range, stack: contextlib.AsyncExitStack
) -> tuple[list[_WaitingClient], list[AccessLink]]:
    """Return the clients in queue order, and the links that count the bytes of an even sample."""
    stride = max(1, accounts.config.settings.online_count // _METERED_CLIENT_COUNT)
    clients, links = [], []
    for index in indices:
        urls = accounts.operator.invite.urls
        if index % stride == stride // 2:
            links.append(AccessLink(_METERED_LINK))
            stack.push_async_callback(links[-1].close)
            urls = await links[-1].start_proxies(urls)
        recorder = ExchangeRecorder(accounts.history, f"waiting-{index}")
        client = await stack.enter_async_context(accounts.create_client(recorder, urls))
        clients.append(_WaitingClient(client, accounts.derive_key(index)))
    return clients, links


async def _apply_to_each(
    function: Callable[[T], Awaitable[None]], items: Iterable[T], concurrency: int
) -> None:
    iterator = iter(items)

    async def consume_items() -> None:
        for item in iterator:
            await function(item)

    await run_concurrently([consume_items() for _ in range(concurrency)])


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


def _raise_descriptor_limit(client_count: int) -> None:
    """A client that has yet to find the leader connects to two replicas."""
    required_count = 2 * client_count + _SPARE_DESCRIPTOR_COUNT
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if required_count > hard_limit != resource.RLIM_INFINITY:
        sys.exit(
            f"Error: {client_count} online clients in one process need {required_count} file "
            f"descriptors, but the hard limit is {hard_limit}."
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, required_count), hard_limit))


if __name__ == "__main__":
    asyncio.run(run_waiting_clients(LightAccounts.load(Path(sys.argv[1]))))
