"""Distinguishes an outage of the public ports from a network whose clients are idle."""

import asyncio
import contextlib
import logging
from typing import NoReturn

import aiohttp
import msgspec

from mirelay.protocol.network import Role
from mirelay.replica.core import ReplicaCore
from mirelay.replica.runtime import get_monotonic_ms

_INTERVAL_S = 0.5
_TIMEOUT = aiohttp.ClientTimeout(total=2.0)


class _Status(msgspec.Struct):
    """The fields of `ReplicaStatus` that every release sends."""

    is_serving: bool
    leader_id: int | None = None


_STATUS_DECODER = msgspec.json.Decoder(_Status)
_logger = logging.getLogger(__name__)


class PublicProbe:
    """Sends requests to the public URLs of the peers while a turn is open.

    A failure counts only for a running replica whose URL has answered before, because a firewall
    may admit clients and no peer.
    """

    def __init__(self, core: ReplicaCore, session: aiohttp.ClientSession) -> None:
        self._core = core
        self._session = session
        self._answered_urls: set[str | None] = set()

    async def run_probes(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INTERVAL_S)
            await self.update_reachability()

    async def update_reachability(self) -> None:
        core, is_failing = self._core, False
        scheduler = core.proposer.scheduler if core.proposer else None
        if not core.is_serving:
            return
        is_due = not self._has_reference_url() or (scheduler and scheduler.is_public_probe_due)
        if is_due and core.get_ledger().state.oldest_open_turn:
            is_failing = not await self._probe_replicas() and self._has_reference_url()
        if scheduler is not None:
            if is_failing and not scheduler.is_public_probe_failing:
                _logger.warning("No probed public URL answers. Without polls, ledger time stops.")
            scheduler.is_public_probe_failing = is_failing

    def _list_live_ids(self) -> list[int]:
        """Return this replica, and the peers whose own messages reach it."""
        reports = self._core.health.list_reports(get_monotonic_ms())
        return [self._core.peers.replica_id, *(report.source for report in reports)]

    def _has_reference_url(self) -> bool:
        """Return whether a replica that still runs has answered at its public URL."""
        urls = self._get_voter_urls()
        return any(urls.get(index) in self._answered_urls for index in self._list_live_ids())

    def _get_voter_urls(self) -> dict[int, str | None]:
        members = self._core.get_ledger().state.members.values()
        return {item.index: item.url for item in members if item.role is Role.REPLICA}

    async def _probe_replicas(self) -> bool:
        """Only a single replica uses its own URL, since that request may not leave the machine."""
        if len(urls := self._get_voter_urls()) > 1:
            urls.pop(self._core.peers.replica_id, None)
        answers = await asyncio.gather(*map(self._probe_url, urls.values()))
        results = dict(zip(urls, answers, strict=True))
        return any(results.get(index) for index in self._list_live_ids())

    async def _probe_url(self, url: str | None) -> bool:
        """Return whether a challenge that is sent to `url` would reach the leader.

        Each probe has a new connection, which a stateful firewall treats like a client's.
        """
        with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
            async with self._session.get(
                f"{url}/v1/replica", headers={"Connection": "close"}, timeout=_TIMEOUT
            ) as response:
                self._answered_urls.add(url)
                if not response.ok:  # An overloaded replica still forwards some requests.
                    return True
                status = _STATUS_DECODER.decode(await response.read())
                return status.is_serving and status.leader_id == self._core.node.leader_id
        return False
