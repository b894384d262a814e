"""An author with random deltas and a validator with fixed verdicts, on the real protocol."""

import asyncio
import contextlib
import time

import numpy as np

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.transfers import upload_segment
from mirelay.protocol import commands
from mirelay.protocol.api import JobKind, Presence, QueueState, SlotState
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.weights.segment import encode_turn
from tests.support.findings import FULL_SCORE

NOISE_SCALE = 0.01
RETRY_DELAY_S = 0.05


async def send_poll(client, key, create_presence):
    while True:
        try:
            return await client.send_presence(key, create_presence)
        except RequestError as error:
            if error.code is not ErrorCode.STALE_SEQUENCE:  # A later attempt arrived first.
                raise


class ScriptedAuthor:
    """Takes the turn of one ticket. `await get_weights(version, weights_hash)` returns a head."""

    def __init__(self, client, key, get_weights, on_child=lambda weights_hash, weights: None):
        self._client, self._key = client, key
        self._get_weights, self._on_child = get_weights, on_child
        self._reply = self._head = None  # The latter is a version, its hash and its weights.
        self._ready_time = None

    async def take_turn(self, training_s=0.0):
        """Return once the submission is committed, or the turn has ended without one."""
        while True:
            reply = self._reply = await send_poll(self._client, self._key, self._create_presence)
            if reply.state is QueueState.IDLE or (reply.turn and reply.turn.submission):
                return
            if reply.state is QueueState.WAITING:
                await asyncio.sleep(reply.poll_interval_ms / 1000)
                continue
            if reply.turn and self._ready_time is None:
                self._ready_time = time.monotonic() + training_s
            if self._head is None or self._head[0] != reply.head_version:
                head = reply.head_version, reply.head_hash
                self._head = *head, await self._run_with_polls(self._get_weights(*head))
                self._reply = None if reply.turn is None else reply  # The next poll is not held.
            if reply.slot is SlotState.SUBMIT:
                try:
                    await self._run_with_polls(self._submit_delta(reply.turn.turn_id))
                    return
                except RequestError:  # The next poll shows whether the turn continues.
                    await asyncio.sleep(RETRY_DELAY_S)

    async def _run_with_polls(self, coroutine):
        async def send_heartbeats():
            while True:
                await asyncio.sleep(self._reply.poll_interval_ms / 1000)
                await send_poll(self._client, self._key, self._create_presence)

        return await run_until_first_exit(coroutine, send_heartbeats())

    def _create_presence(self):
        reply, weights_hash = self._reply, self._head and self._head[1]
        turn_id = reply.turn.turn_id if reply and reply.turn else None
        sequence, revision = time.time_ns() >> 10, reply and reply.revision
        is_ready = self._ready_time is not None and time.monotonic() >= self._ready_time
        return Presence("device", sequence, weights_hash, turn_id, float(is_ready), revision)

    async def _submit_delta(self, turn_id):
        client, (version, parent_hash, parent) = self._client, self._head
        trained = parent.copy()
        noise = np.random.default_rng(turn_id).standard_normal(len(trained.parameters), np.float32)
        trained.parameters += NOISE_SCALE * noise
        bits = (await client.get_genesis()).parameters.bits_per_parameter
        (segment,), child = encode_turn(parent, parent_hash, turn_id, trained, bits)
        self._on_child(child_hash := child.compute_hash(), child)
        blob = await upload_segment(client, self._key, turn_id, version, segment)
        request = commands.SubmitTurn(turn_id, version, parent_hash, (blob,), child_hash)
        await client.submit_request(self._key, request)


async def accept_all_turns(client, key, on_acceptance=lambda: None):
    """Accept every submission without reading it, and give each turn the full score."""

    async def answer_jobs(kind, request_type, finding, on_report):
        while True:
            if job := await client.poll_job(kinds=(kind,)):
                request = request_type(job.turn.turn_id, compute_subject_hash(job.turn), finding)
                with contextlib.suppress(RequestError):  # A new leader has dropped the turn.
                    await client.submit_request(key, request)
                    on_report()

    await run_until_first_exit(
        answer_jobs(JobKind.GATE, commands.ReportGate, None, on_acceptance),
        answer_jobs(JobKind.AUDIT, commands.ReportAudit, FULL_SCORE, lambda: None),
    )
