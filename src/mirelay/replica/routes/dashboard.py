"""The dashboard's files, and the overview that each of its pages polls."""

import asyncio
import math
import time
from importlib import resources
from pathlib import PurePath
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from mirelay.ledger.overview import create_ledger_overview
from mirelay.protocol.api import ReplicaStatus, SchedulerStatus
from mirelay.protocol.overview import LedgerOverview, Overview
from mirelay.protocol.stalls import list_stalls
from mirelay.replica.core import ReplicaCore
from mirelay.replica.routes.status import StatusApi
from mirelay.replica.serving.http import create_json_response
from mirelay.scheduling.waiting import estimate_wait

_STATUS_POLL_INTERVAL_S = 0.5
_PEER_TIMEOUT = aiohttp.ClientTimeout(total=1.0)
_CONTENT_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
_FILE_HEADERS = {
    # The browser itself then refuses other hosts and inline scripts.
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; form-action 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}

T = TypeVar("T")


class DashboardApi:
    def __init__(
        self, core: ReplicaCore, status: StatusApi, session: aiohttp.ClientSession
    ) -> None:
        self._core = core
        self._status = status
        self._session = session
        directory = resources.files("mirelay.replica") / "dashboard"
        self._files = {path.name: path.read_bytes() for path in directory.iterdir()}
        self._status_poll_lock = asyncio.Lock()
        self._status_poll_time = -math.inf
        self._replicas: tuple[ReplicaStatus | None, ...] = ()
        self._replica_ids: tuple[int, ...] = ()
        self._scheduler: SchedulerStatus | None = None
        self._ledger_index = 0
        self._ledger: LedgerOverview | None = None

    @property
    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/", self.get_file),
            web.get("/dashboard/{name}", self.get_file),
            web.get("/v1/overview", self.get_overview),
        ]

    async def get_file(self, request: web.Request) -> web.Response:
        name = request.match_info.get("name", "index.html")
        if name not in self._files:
            raise web.HTTPNotFound
        content_type = _CONTENT_TYPES[PurePath(name).suffix]
        return web.Response(
            body=self._files[name],
            content_type=content_type,
            charset="utf-8",
            headers=_FILE_HEADERS,
        )

    async def get_overview(self, request: web.Request) -> web.Response:
        return create_json_response(await self.fetch_overview())

    async def fetch_overview(self) -> Overview:
        """Answer during recovery too. All viewers share one status poll of the other replicas."""
        async with self._status_poll_lock:
            if time.monotonic() - self._status_poll_time > _STATUS_POLL_INTERVAL_S:
                await self._poll_replica_statuses()
        core = self._core
        leader_indexes = [item.applied_index for item in self._replicas if item and item.is_leader]
        lag = max(max(leader_indexes) - core.applied_index, 0) if leader_indexes else None
        ledger = self._describe_ledger() if core.is_serving else None
        scheduler, source = self._scheduler, self._status.describe_replica()
        stalls = list_stalls(
            self._replicas, ledger.status if ledger else None, scheduler, source, self._replica_ids
        )
        stall = stalls[0] if stalls else None
        wait = estimate_wait(ledger, scheduler, stall)
        return Overview(
            source.replica_id,
            self._replicas,
            scheduler,
            lag,
            ledger,
            stall,
            wait,
            tuple(stalls[1:]),
            self._replica_ids,
        )

    def _describe_ledger(self) -> LedgerOverview | None:
        state = self._core.get_ledger().state
        if state.index != self._ledger_index:
            self._ledger = create_ledger_overview(state)
            self._ledger_index = state.index
        return self._ledger

    async def _poll_replica_statuses(self) -> None:
        peers = self._core.peers
        voter_ids = self._core.node.configuration.voter_ids or peers.peer_ids
        replica_ids = sorted({*voter_ids, peers.replica_id})
        peer_ids = [index for index in replica_ids if index != peers.replica_id]
        replicas = await asyncio.gather(
            *(self.fetch_from_peer(index, "/v1/replica", ReplicaStatus) for index in peer_ids)
        )
        replicas.insert(replica_ids.index(peers.replica_id), self._status.describe_replica())
        leaders = [item for item in replicas if item and item.is_leader and item.is_serving]
        scheduler = None
        if leader := max(leaders, key=lambda item: item.term, default=None):
            scheduler = (
                self._status.describe_scheduler()
                if leader.replica_id == peers.replica_id
                else await self.fetch_from_peer(leader.replica_id, "/v1/scheduler", SchedulerStatus)
            )
        self._replicas, self._scheduler = tuple(replicas), scheduler
        self._replica_ids = tuple(replica_ids)
        self._status_poll_time = time.monotonic()

    async def fetch_from_peer(self, replica_id: int, path: str, body_type: type[T]) -> T | None:
        url = self._core.peers.get_peer(replica_id).internal_url + path
        try:
            async with self._session.get(
                url, timeout=_PEER_TIMEOUT, raise_for_status=True
            ) as reply:
                return msgspec.json.decode(await reply.read(), type=body_type)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return None
