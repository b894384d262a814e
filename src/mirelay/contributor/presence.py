"""The poll loop: it keeps the device online and renews the lease of its turn."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from mirelay.client.concurrency import run_until_first_exit
from mirelay.contributor.state import Device
from mirelay.protocol.api import Presence, PresenceReply
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import CLIENT_VERSION

_MAX_STALE_COUNT = 3
_REFUSAL_RETRY_S = 0.5
# The leader holds a poll for up to one interval, and a lease lasts four from the previous poll.
_RECONNECT_INTERVAL_COUNT = 1.25

_logger = logging.getLogger(__name__)


class PresenceLoop:
    """Polls independently of downloads and training, which only read and set its attributes."""

    def __init__(self, device: Device, send_poll: Callable[[], Awaitable[PresenceReply]]) -> None:
        self.weights_hash: str | None = None
        self.is_available = True
        self.is_stopping = False
        self.get_progress: Callable[[], float] = lambda: 0.0
        self.estimate_ready_ms: Callable[[], int] = lambda: 0
        self.reply: PresenceReply | None = None
        self._device = device
        self._send_poll = send_poll
        self._reply_time = 0.0
        self._reply_event = asyncio.Event()
        self._poll_event = asyncio.Event()
        self._seen_revision: str | None = None
        self._refusal_count = 0

    @property
    def turn_id(self) -> int | None:
        return self.reply.turn.turn_id if self.reply and self.reply.turn else None

    @property
    def accepts_calls(self) -> bool:
        return self.is_available and not self.is_stopping

    @property
    def needs_heartbeats(self) -> bool:
        """Whether the device has a turn, or has announced weights and can get one at any time."""
        return self.turn_id is not None or self.weights_hash is not None

    @property
    def reconnect_delay_s(self) -> float | None:
        """How long a poll may stay unanswered before a lease is at risk, if one is or may start."""
        if self.reply is None or self.reply.revision is None:
            return None
        return _RECONNECT_INTERVAL_COUNT * self.reply.poll_interval_ms / 1000

    def create_presence(self) -> Presence:
        return Presence(
            self._device.device_id,
            self._device.allocate_sequence(),
            None if self.is_stopping else self.weights_hash,
            self.turn_id,
            self.get_progress(),
            ready_in_ms=self.estimate_ready_ms(),
            seen_revision=self._seen_revision,
            client_version=CLIENT_VERSION,
            is_available=self.accepts_calls or self.turn_id is not None,
        )

    def request_poll(self) -> None:
        """Make the next poll start now, and its reply immediate."""
        self._seen_revision = None
        self._poll_event.set()

    def set_availability(self, is_available: bool) -> None:
        """An unavailable device keeps its ticket and finishes its turn, but gets no call."""
        if is_available != self.is_available:
            self.is_available = is_available
            self.request_poll()

    def announce_stop(self) -> None:
        """Decline all further calls and turns. A call that nobody answers would count as missed."""
        self.is_stopping = True
        self.request_poll()

    def announce_weights(self, weights_hash: str | None) -> None:
        """Tell the leader that the device trains on these weights, or can start to at once."""
        if weights_hash != self.weights_hash:
            self.weights_hash = weights_hash
            self.request_poll()

    def estimate_time_ms(self) -> float:
        """Return an upper estimate of ledger time, which stands still during an outage."""
        reply_ms = self.reply.time_ms if self.reply else 0
        return reply_ms + (time.monotonic() - self._reply_time) * 1000

    async def wait_for_reply(self, previous: PresenceReply | None) -> PresenceReply:
        """Return the newest reply, once it is not the object `previous`."""
        while self.reply is None or self.reply is previous:
            self._reply_event.clear()
            await self._reply_event.wait()
        return self.reply

    async def run(self) -> NoReturn:
        while True:
            self._poll_event.clear()
            if self._seen_revision is None:
                await self._poll_and_sleep()
            else:  # The leader holds this poll, so a requested one replaces it.
                await run_until_first_exit(self._poll_and_sleep(), self._wait_for_request())

    async def _poll_and_sleep(self) -> None:
        start_time = time.monotonic()
        if interval_s := await self._poll_once():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(start_time + interval_s - time.monotonic()):
                    await self._wait_for_request()

    async def _wait_for_request(self) -> None:
        await self._poll_event.wait()

    async def _poll_once(self) -> float:
        """Return the seconds from the start of this poll to the start of the next."""
        try:
            self.reply = await self._send_poll()
        except RequestError as error:
            self._handle_refusal(error)
            return _REFUSAL_RETRY_S
        self._reply_time, self._refusal_count = time.monotonic(), 0
        self._reply_event.set()
        if not self._poll_event.is_set():
            self._seen_revision = self.reply.revision
        return self.reply.poll_interval_ms / 1000 if self.reply.revision is None else 0.0

    def _handle_refusal(self, error: RequestError) -> None:
        if error.code not in (ErrorCode.ACCOUNT_IN_USE, ErrorCode.STALE_SEQUENCE):
            raise error
        self._refusal_count += 1
        if error.code is ErrorCode.STALE_SEQUENCE:
            if self._refusal_count >= _MAX_STALE_COUNT:
                _logger.warning("The state directory is a copy, so it takes a new device id.")
                self._device.replace_device_id()
                self._refusal_count = 0
        elif self._refusal_count == 1:
            _logger.warning("%s This device waits until that one stops.", error.body.message)
