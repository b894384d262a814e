"""Distinguishes an outage of the public ports from a network whose clients are idle."""

import asyncio
import contextlib
import logging
from typing import NoReturn

import aiohttp

from mirelay.protocol.network import Role
from mirelay.replica.core import ReplicaCore

_INTERVAL_S = 0.5
_TIMEOUT = aiohttp.ClientTimeout(total=2.0)

_logger = logging.getLogger(__name__)


class PublicProbe:
    """Sends requests to the public URLs of the peers while a turn is open.

    A failure counts only after a success, because a firewall may admit clients and no peer.
    """

    def __init__(self, core: ReplicaCore, session: aiohttp.ClientSession) -> None:
        self._core = core
        self._session = session
        self._has_succeeded = False

    async def run_probes(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INTERVAL_S)
            await self.update_reachability()

    async def update_reachability(self) -> None:
        core, is_failing = self._core, False
        scheduler = core.proposer.scheduler if core.proposer else None
        is_due = not self._has_succeeded or (scheduler and scheduler.is_public_probe_due)
        if is_due and core.is_serving and core.get_ledger().state.open_turns:
            is_reachable = await self._probe_replicas()
            self._has_succeeded |= is_reachable
            is_failing = self._has_succeeded and not is_reachable
        if scheduler is not None:
            if is_failing and not scheduler.is_public_probe_failing:
                _logger.warning("No probed public URL answers. Without polls, ledger time stops.")
            scheduler.is_public_probe_failing = is_failing

    async def _probe_replicas(self) -> bool:
        """Only a single replica uses its own URL, since that request may not leave the machine."""
        peers, members = self._core.peers, self._core.get_ledger().state.members
        urls = [members[Role.REPLICA, index].url for index in peers.peer_ids or [peers.replica_id]]
        tasks = [asyncio.create_task(self._probe_url(f"{url}/v1/replica")) for url in urls]
        try:
            for result in asyncio.as_completed(tasks):
                if await result:
                    return True
            return False
        finally:
            for task in tasks:
                task.cancel()

    async def _probe_url(self, url: str) -> bool:
        """Each probe has a new connection, which a stateful firewall treats like a client's."""
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with self._session.get(url, headers={"Connection": "close"}, timeout=_TIMEOUT):
                return True
        return False
