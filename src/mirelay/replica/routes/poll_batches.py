"""Followers pass the polls of waiting clients to the leader in batches.

A poll on a new connection costs a replica about 2 ms, nearly all of it for TLS, HTTP and the
signature. With a redirect, the leader would pay that for every client of a crowd, while the
followers paid it too (journal/overload.md).
"""

import asyncio
import contextlib
from collections import deque
from typing import NoReturn

import aiohttp
import msgspec
from aiohttp import web

from mirelay.protocol import api
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER, Checkpoint
from mirelay.protocol.errors import ErrorBody, ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.types import Message, decode_json
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import create_json_response, read_body

POLLS_PATH = "/internal/v1/polls"
MAX_BATCH_LENGTH = 128
_MAX_BATCH_BYTES = 1024 * MAX_BATCH_LENGTH
_TIMEOUT_S = api.MAX_WAIT_MS / 1000  # Below the client's silence timeout.


class VerifiedPoll(Message, frozen=True):
    """A poll whose signature a replica has verified."""

    account_id: str
    presence: api.Presence
    is_overloaded: bool  # It waited behind a backlog on that replica.


class AnsweredPoll(Message, frozen=True, tag="answered"):
    reply: api.PresenceReply
    ledger_index: int
    ledger_hash: str


class RefusedPoll(Message, frozen=True, tag="refused"):
    error: ErrorBody
    ledger_index: int
    ledger_hash: str


PollResult = AnsweredPoll | RefusedPoll
_QueuedPoll = tuple[VerifiedPoll, asyncio.Future[PollResult | None]]
_POLLS_DECODER = LenientDecoder(list[VerifiedPoll])
_RESULTS_DECODER = LenientDecoder(list[PollResult])


def answer_poll(runtime: ReplicaRuntime, poll: VerifiedPoll) -> api.PresenceReply:
    scheduler = runtime.core.get_proposer().scheduler
    scheduler.record_presence(poll.account_id, poll.presence)
    reply = scheduler.create_presence_reply(poll.account_id, is_overloaded=poll.is_overloaded)
    if reply.revision is not None:
        runtime.schedule_advance()  # This device may be the one that the chain is waiting for.
    return reply


async def answer_poll_batch(runtime: ReplicaRuntime, request: web.Request) -> web.Response:
    """The caller must be a replica, since the polls have no signatures."""
    polls = decode_json(await read_body(request, _MAX_BATCH_BYTES), _POLLS_DECODER)
    runtime.core.get_proposer()
    index = runtime.core.applied_index
    entry_hash = runtime.core.get_entry_hash(index)
    results: list[PollResult] = []
    for poll in polls:
        try:
            results.append(AnsweredPoll(answer_poll(runtime, poll), index, entry_hash))
        except RequestError as error:
            results.append(RefusedPoll(error.body, index, entry_hash))
    return create_json_response(results)


class PollBatcher:
    """One batch is in flight at a time, so batches grow with the load and the round trip."""

    def __init__(self, runtime: ReplicaRuntime, session: aiohttp.ClientSession) -> None:
        self._core = runtime.core
        self._session = session
        self._queue: deque[_QueuedPoll] = deque()
        self._has_polls = asyncio.Event()

    async def submit_poll(self, poll: VerifiedPoll) -> PollResult:
        """Without an answer, raise `not_leader`, so that the client tries the leader itself."""
        future: asyncio.Future[PollResult | None] = asyncio.Future()
        self._queue.append((poll, future))
        self._has_polls.set()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TIMEOUT_S):
                if (result := await future) is not None:
                    return result
        raise RequestError(
            ErrorCode.NOT_LEADER,
            "This replica is not the leader, and no leader answered the forwarded poll.",
            leader_id=self._core.node.leader_id,
        )

    async def run(self) -> NoReturn:
        while True:
            await self._has_polls.wait()
            batch: list[_QueuedPoll] = []
            while self._queue and len(batch) < MAX_BATCH_LENGTH:
                if not (item := self._queue.popleft())[1].done():
                    batch.append(item)
            if not self._queue:
                self._has_polls.clear()
            results = iter(await self._send_batch([poll for poll, _ in batch]))
            for _, future in batch:
                result = next(results, None)
                if not future.done():
                    future.set_result(result)

    async def _send_batch(self, polls: list[VerifiedPoll]) -> list[PollResult]:
        """Return one result for each poll, or none at all."""
        node = self._core.node
        if not polls or node.leader_id is None:
            return []
        url = self._core.peers.get_peer(node.leader_id).internal_url + POLLS_PATH
        # This replica's history contains the checkpoints of each poll's client.
        index = self._core.applied_index
        headers = {CHECKPOINT_HEADER: str(Checkpoint(index, self._core.get_entry_hash(index)))}
        with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
            async with (
                asyncio.timeout(_TIMEOUT_S),
                self._session.post(
                    url, data=msgspec.json.encode(polls), headers=headers, raise_for_status=True
                ) as response,
            ):
                return _RESULTS_DECODER.decode(await response.read())
        return []
