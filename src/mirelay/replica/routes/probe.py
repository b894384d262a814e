"""The route against which `mirelay check` measures an uplink. It needs no account."""

from aiohttp import web

from mirelay.protocol.api import MAX_UPLOAD_CHUNK_BYTES, UploadStatus
from mirelay.replica.serving.http import CONNECTION, create_json_response, read_body
from mirelay.replica.serving.quotas import Quotas

_BYTES_PER_MIB = 1024 * 1024
_ALL_ADDRESSES_KEY = "This replica"


class ProbeApi:
    def __init__(self, quotas: Quotas) -> None:
        self._quotas = quotas

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.put("/v1/probe", self.put_probe)]

    async def put_probe(self, request: web.Request) -> web.Response:
        """Discard the body. The limit on all addresses together protects members' uploads."""
        quotas, connection = self._quotas, request.get(CONNECTION)
        key = connection.quota_key if connection else "The internal port"
        limits = ((quotas.probe_bytes, key), (quotas.total_probe_bytes, _ALL_ADDRESSES_KEY))
        for limit, limit_key in limits:
            limit.check_quota(limit_key)
        with quotas.probes.acquire(key):
            # Before the body, so that an aborted upload is charged too.
            byte_count = min(request.content_length or 0, MAX_UPLOAD_CHUNK_BYTES)
            for limit, limit_key in limits:
                limit.charge_quota(limit_key, byte_count / _BYTES_PER_MIB)
            body = await read_body(request, byte_count)
        return create_json_response(UploadStatus(len(body)))
