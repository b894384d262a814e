"""Distinguishes slow public links of the replicas from the slow link of a late holder."""

import asyncio
import logging
import time
from typing import NoReturn

import aiohttp
from aiohttp import hdrs

from mirelay.protocol.api import MAX_UPLOAD_CHUNK_BYTES, PRIORITY_HEADER
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SigningKey
from mirelay.replica.core import ReplicaCore
from mirelay.replica.routes.priority_tokens import REPLICA_ACCOUNT_ID, create_token

_CHECK_INTERVAL_S = 0.1
_PROBES_PER_SLACK = 8
# A probe has the bytes that the largest submission must transfer in this time to fit the slack.
_SAMPLE_MS = 250
_TIMEOUT_S = 0.75  # Plus the handshake and the slow start of TCP, which grow with the latency.
_SLOW_START_BYTES = 512 * 1024  # They take about as long as one request on a new connection.
_LATENCY_TIMEOUT_S = 2.0

_logger = logging.getLogger(__name__)


class BandwidthProbe:
    """The leader transfers data through the public URLs of its peers while the holder is late.

    Only replicas take part, so no holder can produce the result by throttling her own link.
    """

    def __init__(self, core: ReplicaCore, session: aiohttp.ClientSession, key: SigningKey) -> None:
        self._core = core
        self._session = session
        self._key = key
        self._next_probe_ms = 0  # In ledger time.

    async def run_probes(self) -> NoReturn:
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_S)
            await self.detect_low_bandwidth()

    async def detect_low_bandwidth(self) -> None:
        """Record a network fault if every probed replica that answers is too slow."""
        core = self._core
        if not core.is_serving or core.proposer is None:
            return
        scheduler, state = core.proposer.scheduler, core.get_ledger().state
        time_ms, peers = scheduler.clock.time_ms, core.peers
        if time_ms < self._next_probe_ms or (turn := scheduler.find_late_holder()) is None:
            return
        terms = state.get_terms(turn)
        self._next_probe_ms = time_ms + terms.slack_ms // _PROBES_PER_SLACK
        size_bytes = terms.max_upload_bytes * _SAMPLE_MS // terms.slack_ms
        size_bytes = min(max(size_bytes, 1), MAX_UPLOAD_CHUNK_BYTES)
        # With priority like a holder's, but with quotas and a queue that no account can use up.
        token = create_token(self._key, core.network_id, REPLICA_ACCOUNT_ID, time_ms)
        blob_hash = next((blob.hash for blob in state.head.segments), None)
        urls = [state.members[Role.REPLICA, i].url for i in peers.peer_ids or [peers.replica_id]]
        results = await asyncio.gather(
            *(self._probe_url(str(url), token, size_bytes, blob_hash) for url in urls)
        )
        if True in results and False not in results:
            _logger.warning("No probed public URL transfers %d bytes in time.", size_bytes)
            scheduler.clock.record_disruption()

    async def _probe_url(
        self, url: str, token: str, size_bytes: int, blob_hash: str | None
    ) -> bool | None:
        """Return whether `url` is too slow, or None if it fails, as a firewall may cause."""
        headers = {PRIORITY_HEADER: token, hdrs.CONNECTION: "close"}
        try:
            start_time = time.monotonic()
            if await self._exceeds_timeout("GET", f"{url}/v1/replica", headers, _LATENCY_TIMEOUT_S):
                return None
            latency_s = time.monotonic() - start_time
            timeout_s = _TIMEOUT_S + latency_s * (2 + size_bytes / _SLOW_START_BYTES)
            if blob_hash is not None:
                range_headers = {**headers, hdrs.RANGE: f"bytes=0-{size_bytes - 1}"}
                blob_url = f"{url}/v1/blobs/{blob_hash}"
                if await self._exceeds_timeout("GET", blob_url, range_headers, timeout_s):
                    return True
            body = bytes(size_bytes)
            return await self._exceeds_timeout("PUT", f"{url}/v1/probe", headers, timeout_s, body)
        except (aiohttp.ClientError, OSError):
            return None

    async def _exceeds_timeout(
        self,
        method: str,
        url: str,
        headers: dict[str, str],
        timeout_s: float,
        body: bytes | None = None,
    ) -> bool | None:
        """Return None after a refusal, which says nothing about the link."""
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.request(method, url, headers=headers, data=body) as response,
            ):
                await response.read()
        except TimeoutError:
            return True
        return False if response.ok else None
