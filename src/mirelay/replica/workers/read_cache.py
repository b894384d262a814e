"""Lets a worker repeat an answer for exactly as long as the main process would give the same."""

import time

from aiohttp import hdrs, web

from mirelay.protocol.api import INDEX_HEADER, MIN_INDEX_HEADER
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER
from mirelay.replica.serving.channel import RelayedResponse
from mirelay.replica.workers.shared_state import SharedState

# An older answer would still be true, but clients must notice a main process that is paused.
MAX_SILENCE_S = 0.1
_MAX_SIZE_BYTES = 4 * 1024 * 1024
_RESPONSE_OVERHEAD_BYTES = 1024
# The responses of these routes depend only on the request and the ledger index.
_PATH_PREFIXES = ("/v1/accounts/", "/v1/head", "/v1/network", "/v1/status", "/v1/versions")

ReadKey = tuple[str, str | None, str | None]


def get_read_key(request: web.BaseRequest) -> ReadKey | None:
    """The key has the client's checkpoints, so a hit implies that they were verified."""
    target, headers = request.raw_path, request.headers
    if request.method != hdrs.METH_GET or not target.startswith(_PATH_PREFIXES):
        return None
    return target, headers.get(MIN_INDEX_HEADER), headers.get(CHECKPOINT_HEADER)


class ReadCache:
    def __init__(self, shared_state: SharedState) -> None:
        self._shared_state = shared_state
        self._responses: dict[ReadKey, RelayedResponse] = {}
        self._index = 0  # Of all `_responses`.
        self._size_bytes = 0
        self._contact_time = 0.0

    def find_response(self, key: ReadKey) -> RelayedResponse | None:
        is_silent = time.monotonic() - self._contact_time > MAX_SILENCE_S
        if is_silent or self._index != self._shared_state.applied_index:
            return None
        return self._responses.get(key)

    def record_response(self, key: ReadKey, response: RelayedResponse) -> None:
        self._contact_time = time.monotonic()
        if response.status != web.HTTPOk.status_code or response.body is None:
            return
        index = int(response.headers[INDEX_HEADER])
        if index != self._index or self._size_bytes > _MAX_SIZE_BYTES:
            self._responses, self._index, self._size_bytes = {}, index, 0
        self._responses[key] = response
        self._size_bytes += len(response.body) + len(key[0]) + _RESPONSE_OVERHEAD_BYTES
