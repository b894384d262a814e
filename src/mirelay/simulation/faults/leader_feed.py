"""Follows the ledger at the current leader, so that triggers are on time during faults."""

import asyncio
import contextlib
import time

import msgspec

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.entries import LedgerEntry
from mirelay.simulation.faults.testbed import POLL_INTERVAL_S, Testbed
from mirelay.simulation.history import HistoryWriter
from mirelay.simulation.progress import LedgerFeed
from mirelay.simulation.recorder import ExchangeRecorder, get_observer_context

# An ordinary client's long poll can wait for seconds at a replica that is paused or cut off.
_TIMEOUT_S = 0.5


async def follow_leader(testbed: Testbed, history: HistoryWriter) -> LedgerFeed:
    """Yield new entries with the time of their arrival, and no entries after each timeout."""
    invite = testbed.direct_invite
    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(
                NetworkClient(
                    msgspec.structs.replace(invite, urls=(url,)),
                    ssl_context=get_observer_context(invite),
                    timeout_s=_TIMEOUT_S,
                    observer=ExchangeRecorder(history, f"harness-{index}"),
                    has_fixed_urls=True,
                )
            )
            for index, url in enumerate(invite.urls)
        ]
        next_index = 1
        while True:
            if (leader := testbed.find_leader()) is None:
                await asyncio.sleep(POLL_INTERVAL_S)
                continue
            entries: list[LedgerEntry] = []
            with contextlib.suppress(NetworkUnavailableError):
                await clients[leader.index].get_head(min_index=next_index)
                entries = await clients[leader.index].get_ledger(next_index)
            next_index += len(entries)
            yield entries, time.monotonic()
