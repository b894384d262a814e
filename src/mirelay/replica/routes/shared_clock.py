"""A clock that the replicas share, and that never stops, unlike ledger time.

A replica that is cut off needs it to measure the age of a leader's reply
(journal/bug-F810-drift-denies-signed-refund.md). The ledger never reads it.
"""

import secrets

import aiohttp
import msgspec
from aiohttp import web

from mirelay.protocol import api
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.types import Message, decode_json
from mirelay.replica.core import ReplicaCore
from mirelay.replica.routes.priority_tokens import verify_token
from mirelay.replica.runtime import get_monotonic_ms
from mirelay.replica.serving.http import create_json_response, read_body

CLOCK_PATH = "/internal/v1/clock"

_TIMEOUT = aiohttp.ClientTimeout(total=api.MAX_WAIT_MS / 1000)


class _ClockReading(Message, frozen=True):
    clock_id: str  # Random. Readings with different ids are not comparable.
    clock_ms: int


class _ClockToken(_ClockReading, frozen=True):
    time_ms: int  # The ledger time at `clock_ms`.


_READING_DECODER = LenientDecoder(_ClockReading)
_TOKEN_DECODER = msgspec.json.Decoder(_ClockToken)


class SharedClock:
    """Each process starts a clock at 0. Followers adopt the leader's, which adopts an older one."""

    def __init__(self, core: ReplicaCore, session: aiohttp.ClientSession, key: SigningKey) -> None:
        self._core = core
        self._session = session
        self._key = key
        self._clock_id = secrets.token_hex(8)
        # Bounds on the shared time less the monotonic time. They differ by one round trip.
        self._min_offset_ms = self._max_offset_ms = -get_monotonic_ms()

    def create_token(self, time_ms: int) -> str:
        """Sign the leader's ledger time, which is as of its last contact with a quorum."""
        clock_ms = self._core.node.quorum_contact_ms + self._min_offset_ms
        token = _ClockToken(self._clock_id, clock_ms, time_ms)
        message = self._key.sign(self._core.network_id, Purpose.PRIORITY, token)
        return msgspec.json.encode(message).decode()

    def estimate_time_ms(self, text: str) -> int | None:
        """Return an upper bound on the ledger time, or None if `text` has another clock's token."""
        token = verify_token(self._core.get_applied_state().ledger_state, text, _TOKEN_DECODER)
        if token is None or token.clock_id != self._clock_id:
            return None
        age_ms = get_monotonic_ms() + self._max_offset_ms - token.clock_ms
        return token.time_ms + max(age_ms, 0)

    async def synchronize_clock(self, leader_url: str) -> None:
        start_ms, data = get_monotonic_ms(), msgspec.json.encode(self._read_clock())
        async with self._session.post(
            leader_url + CLOCK_PATH, data=data, timeout=_TIMEOUT, raise_for_status=True
        ) as response:
            self._adopt_reading(decode_json(await response.read(), _READING_DECODER), start_ms)

    async def post_reading(self, request: web.Request) -> web.Response:
        """A leader that has restarted continues the clock that a cut-off follower still has."""
        reading = decode_json(await read_body(request, api.MAX_REQUEST_BYTES), _READING_DECODER)
        if reading.clock_id != self._clock_id and reading.clock_ms > self._read_clock().clock_ms:
            self._adopt_reading(reading, get_monotonic_ms())
        return create_json_response(self._read_clock())

    def _read_clock(self) -> _ClockReading:
        return _ClockReading(self._clock_id, get_monotonic_ms() + self._min_offset_ms)

    def _adopt_reading(self, reading: _ClockReading, start_ms: int) -> None:
        """`reading` was taken between the monotonic time `start_ms` and now."""
        self._clock_id = reading.clock_id
        self._min_offset_ms = reading.clock_ms - get_monotonic_ms()
        self._max_offset_ms = reading.clock_ms - start_ms
