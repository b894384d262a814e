"""Bounded floods for the tests and benchmarks/overload.py. A `_send_` method is one connection."""

import asyncio
import contextlib
import itertools
from collections import Counter

from msgspec.structs import replace

from mirelay.protocol import api, commands
from mirelay.protocol.signing import Purpose, SigningKey
from tests.replica.raw_http import format_request

_PIPELINE_LENGTH = 256


class Flood:
    """`signer` is a funded account. Forged messages name `holder_id` as their signer."""

    def __init__(self, endpoint, operator, network_id, signer, holder_id, max_request_count):
        self.outcomes = Counter()
        self._endpoint = endpoint
        self._operator = operator
        self._network_id = network_id
        self._signer = signer
        self._holder_id = holder_id
        self._request_numbers = iter(range(max_request_count))  # Shared by all connections.
        self._connect_slots = asyncio.Semaphore(64)

    async def run(self, name, connection_count, duration_s):
        """Return when the requests are used up, the server has closed everything or time is up."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration_s), asyncio.TaskGroup() as tasks:
                for _ in range(connection_count):
                    tasks.create_task(self._run_connection(name))
        return self.outcomes

    async def _run_connection(self, name):
        try:
            async with self._connect_slots:
                connection = await self._endpoint.connect(is_encrypted=name != "silent_sockets")
            with connection:
                await getattr(self, f"_send_{name}")(connection)
        except (OSError, asyncio.IncompleteReadError):
            self.outcomes["closed"] += 1

    async def _repeat_request(self, connection, create_request):
        for _ in self._request_numbers:
            self.outcomes[(await connection.exchange(create_request())).outcome] += 1

    def _format_signed(self, key, request):
        message = key.sign(self._network_id, Purpose.REQUEST, request)
        return format_request("POST", "/v1/requests", message)

    async def _send_silent_sockets(self, connection):
        await connection.wait_until_closed()
        self.outcomes["closed"] += 1

    async def _send_idle_connections(self, connection):
        reply = await connection.exchange(format_request("GET", "/v1/replica"))
        self.outcomes[reply.outcome] += 1
        await self._send_silent_sockets(connection)

    async def _send_forged_signatures(self, connection):
        key = SigningKey.generate()
        message = key.sign(self._network_id, Purpose.PRESENCE, api.Presence("device", 1))
        request = format_request("POST", "/v1/presence", replace(message, signer=self._holder_id))
        await self._repeat_request(connection, lambda: request)

    async def _send_invalid_vouchers(self, connection):
        key = SigningKey.generate()
        voucher = key.sign(self._network_id, Purpose.VOUCHER, commands.Voucher(1))
        forged = replace(voucher, signer=self._operator.key.public_key)
        request = self._format_signed(key, commands.RedeemVoucher(forged))
        await self._repeat_request(connection, lambda: request)

    async def _send_valid_vouchers(self, connection):
        def create_request():
            key = SigningKey.generate()
            request = self._operator.issue_voucher(1).create_request(key.public_key)
            return self._format_signed(key, request)

        await self._repeat_request(connection, create_request)

    async def _send_queue_cycles(self, connection):
        types = itertools.cycle([commands.JoinQueue, commands.LeaveQueue])
        await self._repeat_request(
            connection, lambda: self._format_signed(self._signer, next(types)())
        )

    async def _send_reads(self, connection):
        await self._repeat_request(connection, lambda: format_request("GET", "/v1/head"))

    async def _send_pipelined_reads(self, connection):
        for _ in self._request_numbers:
            connection.writer.write(format_request("GET", "/v1/status") * _PIPELINE_LENGTH)
            for _ in range(_PIPELINE_LENGTH):
                self.outcomes[(await connection.read_reply()).outcome] += 1

    async def _send_long_polls(self, connection):
        request = format_request("GET", "/v1/head", headers={api.MIN_INDEX_HEADER: 10**9})
        await self._repeat_request(connection, lambda: request)

    async def _send_tiny_chunks(self, connection):
        headers = {"Content-Length": None, "Transfer-Encoding": "chunked"}
        body = b"1\r\n \r\n" * 60_000 + b"0\r\n\r\n"
        request = format_request("POST", "/v1/requests", body, headers)
        await self._repeat_request(connection, lambda: request)

    async def _send_unfinished_bodies(self, connection):
        request = format_request("POST", "/v1/requests", b" " * api.MAX_REQUEST_BYTES)
        self.outcomes[(await connection.exchange(request[:-1])).outcome] += 1

    async def _send_unread_responses(self, connection):
        connection.writer.transport.pause_reading()
        connection.writer.write(format_request("GET", "/v1/ledger") * 16)
        await asyncio.Event().wait()
