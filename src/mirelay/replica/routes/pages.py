"""The data of the dashboard's pages."""

import asyncio
import itertools

from aiohttp import web

from mirelay.ledger import pages
from mirelay.ledger.statement import create_statement
from mirelay.protocol.pages import ROWS_PER_PAGE, SHORT_ID_LENGTH, AccountPage, QueuePosition
from mirelay.protocol.tokens import encode_invite
from mirelay.protocol.types import HASH_PATTERN, MAX_INTEGER
from mirelay.replica.core import ReplicaCore
from mirelay.replica.routes.dashboard import DashboardApi
from mirelay.replica.serving.http import create_json_response, parse_integer
from mirelay.scheduling.waiting import estimate_wait

# Each concurrent lookup needs a mutual TLS handshake, which delays consensus on both replicas.
_MAX_LOOKUP_COUNT = 4
_LOOKUP_QUEUE_TIMEOUT_S = 0.5


class PageApi:
    def __init__(self, core: ReplicaCore, dashboard: DashboardApi, ca_pem: str) -> None:
        self._core = core
        self._dashboard = dashboard
        self._ca_pem = ca_pem
        self._lookup_semaphore = asyncio.Semaphore(_MAX_LOOKUP_COUNT)

    @property
    def routes(self) -> list[web.RouteDef]:
        """No path starts with /v1/accounts, because workers cache those by ledger index."""
        prefix_pattern = f"[0-9a-f]{{{SHORT_ID_LENGTH},64}}"
        return [
            web.get("/v1/invite", self.get_invite),
            web.get("/v1/pages/network", self.get_network_page),
            web.get("/v1/pages/turns", self.get_turn_list),
            web.get("/v1/pages/turns/{id}", self.get_turn_page),
            web.get("/v1/pages/versions/{version}", self.get_version_page),
            web.get(f"/v1/pages/accounts/{{id:{HASH_PATTERN}}}", self.get_account_page),
            web.get(f"/v1/pages/matches/{{prefix:{prefix_pattern}}}", self.get_matches),
            web.get(f"/v1/queue/{{id:{HASH_PATTERN}}}", self.get_position),
        ]

    async def get_invite(self, request: web.Request) -> web.Response:
        invite = pages.create_invite(self._core.get_ledger().state, self._ca_pem)
        return web.Response(text=encode_invite(invite))

    async def get_network_page(self, request: web.Request) -> web.Response:
        state = self._core.get_ledger().state
        return create_json_response(pages.create_network_page(state, self._ca_pem))

    async def get_turn_list(self, request: web.Request) -> web.Response:
        before_turn_id = _parse_cursor(request)
        state = self._core.get_ledger().state
        turn_ids = range(1, len(state.turns) + 1)
        return create_json_response(pages.create_turn_list(state, turn_ids, before_turn_id))

    async def get_turn_page(self, request: web.Request) -> web.Response:
        turn_id = parse_integer("turn_id", request.match_info["id"])
        state = self._core.get_ledger().state
        return create_json_response(pages.create_turn_page(state, turn_id))

    async def get_version_page(self, request: web.Request) -> web.Response:
        version = parse_integer("version", request.match_info["version"])
        state = self._core.get_ledger().state
        return create_json_response(pages.create_version_page(state, version))

    async def get_account_page(self, request: web.Request) -> web.Response:
        account_id, before_turn_id = request.match_info["id"], _parse_cursor(request)
        position, wait = await self._fetch_position(account_id), None
        if position is not None:
            view = await self._dashboard.fetch_overview()
            wait = estimate_wait(
                view.ledger, view.scheduler, view.stall, position.senior_count, position.deferral
            )
        state = self._core.get_ledger().state
        statement = create_statement(state, account_id)
        pending_turn = state.find_pending_turn(account_id)
        turn_ids = state.account_turn_ids[account_id]
        return create_json_response(
            AccountPage(
                statement=statement,
                exclusion_reason=state.exclusions.get(account_id),
                ticket=state.tickets.get(account_id),
                pending_turn_id=pending_turn.turn_id if pending_turn else None,
                turns=pages.create_turn_list(state, turn_ids, before_turn_id),
                position=position,
                wait=wait,
            )
        )

    async def get_matches(self, request: web.Request) -> web.Response:
        prefix = request.match_info["prefix"]
        items = self._core.get_ledger().state.account_turn_ids.iterate_items(prefix)
        account_ids = [account_id for account_id, _ in itertools.islice(items, ROWS_PER_PAGE)]
        return create_json_response([item for item in account_ids if item.startswith(prefix)])

    async def get_position(self, request: web.Request) -> web.Response:
        return create_json_response(self._find_position(request.match_info["id"]))

    def _find_position(self, account_id: str) -> QueuePosition | None:
        scheduler = self._core.get_proposer().scheduler
        presence, time_ms = scheduler.presence, scheduler.clock.time_ms
        if (rank_number := presence.find_rank_number(account_id)) is None:
            return None
        is_online = presence.find_online_device(account_id, time_ms) is not None
        deferral = presence.find_deferral(account_id, time_ms)
        return QueuePosition(presence.get_position(rank_number, time_ms), is_online, deferral)

    async def _fetch_position(self, account_id: str) -> QueuePosition | None:
        core, leader_id = self._core, self._core.node.leader_id
        if leader_id is None or account_id not in core.get_ledger().state.tickets:
            return None
        if leader_id == core.peers.replica_id:
            return self._find_position(account_id) if core.proposer else None
        try:
            async with asyncio.timeout(_LOOKUP_QUEUE_TIMEOUT_S) as timeout, self._lookup_semaphore:
                timeout.reschedule(None)  # A cancelled lookup would close its connection.
                path = f"/v1/queue/{account_id}"
                return await self._dashboard.fetch_from_peer(leader_id, path, QueuePosition)
        except TimeoutError:
            return None


def _parse_cursor(request: web.Request) -> int:
    return parse_integer("before", request.query.get("before", str(MAX_INTEGER)))
