"""What a route's handler sees of a connection that a worker process owns."""

from aiohttp import hdrs, web

from mirelay.protocol.errors import RequestError
from mirelay.replica.serving.channel import (
    BodyQuery,
    Channel,
    DownloadEnded,
    FileRange,
    RelayedRequest,
    RelayedResponse,
    RequestBody,
)
from mirelay.replica.serving.traffic import TrafficQueues


class RelayedConnection:
    """Has the members of `Connection` that handlers use, for one request."""

    def __init__(
        self, channel: Channel, exchange_id: int, request: RelayedRequest, queues: TrafficQueues
    ) -> None:
        self.quota_key = request.quota_key
        self.claimed_class = request.claimed_class
        self.has_priority = request.has_priority
        self.is_overloaded = request.is_overloaded
        self.is_answered = False
        self.queue = queues.select_queue(request.claimed_class, request.has_priority)
        if self.queue is queues.requests and request.method == hdrs.METH_GET:
            self.queue = queues.relayed_reads
        self._download_queue = queues.downloads
        self._channel = channel
        self._exchange_id = exchange_id
        self._body = request.body
        self._priority_account_id = ""
        self._next_request_delay_s = 0.0

    def grant_priority(self, account_id: str) -> None:
        self._priority_account_id = account_id

    def delay_next_request(self, delay_s: float) -> None:
        self._next_request_delay_s = delay_s

    async def wait_for_dispatch(self) -> None:
        await self.queue.wait_for_dispatch(self.quota_key)

    async def wait_for_download_dispatch(self) -> None:
        await self._download_queue.wait_for_dispatch(self.quota_key)

    async def read_body(self, max_bytes: int) -> bytes:
        body = self._body or await self._channel.fetch_reply(
            self._exchange_id, BodyQuery(max_bytes), RequestBody
        )
        if not isinstance(body.content, bytes):
            raise RequestError.from_body(body.content)
        return body.content

    async def send_response(
        self,
        request: web.Request,
        response: web.StreamResponse,
        download: list[bytes | FileRange] | None = None,
    ) -> None:
        """With `download`, return when it has ended, so that it holds its quota until then."""
        await request.app.on_response_prepare.send(request, response)
        body = response.body if isinstance(response, web.Response) else None
        if not isinstance(body, bytes | None):
            raise TypeError(f"A worker cannot send a body of type {type(body).__name__}.")
        message = RelayedResponse(
            response.status,
            {str(name): value for name, value in response.headers.items()},
            body,
            download,
            response.keep_alive is False,
            self._priority_account_id,
            self._next_request_delay_s,
        )
        self.is_answered = True
        if download is None:
            self._channel.send_message(self._exchange_id, message)
        else:
            await self._channel.fetch_reply(self._exchange_id, message, DownloadEnded)
