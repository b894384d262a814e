"""A worker: it serves the sockets that the main process hands over, and relays their requests.

It never has the listening socket, and it exits when its channel closes.
"""

import asyncio
import gc
import os
import signal
import socket
import sys
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import HttpVersion11, hdrs, web

from mirelay.protocol.api import MAX_REQUEST_BYTES
from mirelay.protocol.errors import RequestError
from mirelay.protocol.tls_contexts import create_public_server_context
from mirelay.replica.serving import channel as messages
from mirelay.replica.serving.admission import ACCEPTS_PER_ITERATION, Admission
from mirelay.replica.serving.channel import Channel
from mirelay.replica.serving.connections import ConnectionTable
from mirelay.replica.serving.downloads import Download
from mirelay.replica.serving.http import CONNECTION, create_error_response, read_body
from mirelay.replica.serving.listeners import create_admission, create_overload_response
from mirelay.replica.serving.pacing import BulkPacer
from mirelay.replica.signed_messages import precheck_message
from mirelay.replica.workers.read_cache import ReadCache, get_read_key
from mirelay.replica.workers.shared_state import map_shared_state

_NICENESS_INCREMENT = 5  # The main process gets three quarters of a core that it shares.


class WorkerArguments(msgspec.Struct, frozen=True):
    network_id: str
    certificate_file: bytes
    tls_key_file: bytes
    max_connection_count: int
    channel_descriptor: int
    handover_descriptor: int  # Receives one byte with each client's socket.
    state_descriptor: int


class _WorkerChannel(Channel):
    def connection_lost(self, exc: Exception | None) -> None:
        """Exit before a handler fails with status 500. The kernel closes all connections."""
        os._exit(0)


async def _run_worker(arguments: WorkerArguments) -> None:
    loop = asyncio.get_running_loop()
    context = create_public_server_context(
        Path(os.fsdecode(arguments.certificate_file)), Path(os.fsdecode(arguments.tls_key_file))
    )
    _, channel = await loop.connect_accepted_socket(
        lambda: _WorkerChannel(lambda channel, *_: channel.close()),  # Only workers start exchanges
        socket.socket(fileno=arguments.channel_descriptor),
    )
    shared_state = map_shared_state(arguments.state_descriptor)
    table = ConnectionTable(arguments.max_connection_count)
    cache = ReadCache(shared_state)
    server = web.Server(
        partial(_relay_request, channel, cache, shared_state.pacer, arguments.network_id)
    )
    admission = create_admission(server, context, table)
    handover = socket.socket(fileno=arguments.handover_descriptor)
    handover.setblocking(False)
    loop.add_reader(handover, _receive_sockets, handover, admission)
    _send_heartbeats(channel)
    await table.close_expired_connections()


def _send_heartbeats(channel: Channel) -> None:
    channel.send_message(next(channel.exchange_ids), messages.WorkerReady())
    asyncio.get_running_loop().call_later(messages.HEARTBEAT_INTERVAL_S, _send_heartbeats, channel)


def _receive_sockets(handover: socket.socket, admission: Admission) -> None:
    for _ in range(ACCEPTS_PER_ITERATION):
        try:
            descriptors = socket.recv_fds(handover, 1, 1)[1]
        except (BlockingIOError, ConnectionError):
            return
        for descriptor in descriptors:
            admission.adopt_socket(socket.socket(fileno=descriptor))


async def _relay_request(
    channel: Channel, cache: ReadCache, pacer: BulkPacer, network_id: str, request: web.BaseRequest
) -> web.StreamResponse:
    if (key := get_read_key(request)) and (cached := cache.find_response(key)):
        return web.Response(body=cached.body, headers=cached.headers)
    exchange_id = next(channel.exchange_ids)
    reply_types = (messages.BodyQuery, messages.RelayedResponse, messages.RequestShed)
    reply = await channel.fetch_reply(
        exchange_id, await _describe_request(network_id, request), *reply_types
    )
    if isinstance(reply, messages.BodyQuery):
        body = await _read_body_or_error(request, reply.max_bytes)
        reply = await channel.fetch_reply(exchange_id, body, messages.RelayedResponse)
    if not isinstance(reply, messages.RelayedResponse):
        return create_overload_response()
    if key:
        cache.record_response(key, reply)
    if reply.priority_account_id:
        request[CONNECTION].grant_priority(reply.priority_account_id)
    if reply.next_request_delay_s:
        request[CONNECTION].delay_next_request(reply.next_request_delay_s)
    if reply.download is None:
        response = web.Response(body=reply.body, status=reply.status, headers=reply.headers)
        if reply.closes_connection:
            response.force_close()
        return response
    try:
        download = Download(reply.download)
        download.set_status(reply.status)
        download.headers.update(reply.headers)
        await download.send(request, pacer)
    except RequestError as error:  # The file is unreadable, and nothing has been sent.
        return create_error_response(error)
    finally:
        channel.send_message(exchange_id, messages.DownloadEnded())
    return download


async def _describe_request(network_id: str, request: web.BaseRequest) -> messages.RelayedRequest:
    """Only a JSON body is read in advance. An upload is not buffered before it is authorized."""
    headers, body, passed_checks = list(request.raw_headers), None, []
    if hdrs.EXPECT in request.headers:
        headers = [item for item in headers if item[0].lower() != b"expect"]
        if request.version == HttpVersion11:
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
    if request.method == hdrs.METH_POST and (request.content_length or 0) <= MAX_REQUEST_BYTES:
        body = await _read_body_or_error(request, MAX_REQUEST_BYTES)
        if isinstance(body.content, bytes):
            passed_checks = precheck_message(network_id, request.path, body.content)
    connection, url = request[CONNECTION], request.rel_url
    return messages.RelayedRequest(
        request.method,
        url.raw_path.encode("utf-8", "surrogateescape"),
        url.raw_query_string.encode("utf-8", "surrogateescape"),
        headers,
        body,
        passed_checks,
        connection.quota_key,
        connection.claimed_class,
        connection.has_priority,
        connection.is_overloaded,
    )


async def _read_body_or_error(request: web.BaseRequest, max_bytes: int) -> messages.RequestBody:
    try:
        return messages.RequestBody(await read_body(request, max_bytes))
    except RequestError as error:
        return messages.RequestBody(error.body)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the whole process group.
    os.nice(_NICENESS_INCREMENT)
    gc.freeze()
    asyncio.run(_run_worker(msgspec.json.decode(sys.argv[1], type=WorkerArguments)))
