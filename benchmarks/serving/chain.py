"""The front of the queue, and a validator that accepts every turn. Each member is a newcomer."""

import asyncio
import itertools
import multiprocessing
import shutil
import time
from collections import defaultdict

import click
import numpy as np

from benchmarks.serving.crowds import poll_accounts, send_poll
from benchmarks.serving.preparation import FRONT_COUNT
from benchmarks.serving.schedule import GAP_S, run_until, sleep_until, start_process
from mirelay.client.concurrency import run_until_first_exit
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol import commands
from mirelay.protocol.api import JobKind, Presence
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.simulation.light_clients.accounts import derive_key
from tests.support.actors import ScriptedContributor, ScriptedValidator
from tests.support.findings import FULL_SCORE, GATE_FINDINGS

MEMBER_PROCESS_COUNT = 4
DRAIN_S = 12  # From the pause until the last turn is audited. The checker needs all turns closed.


class Member(ScriptedContributor):
    """A called account, which takes one turn and then goes offline."""

    def __init__(self, client, key, cache_directory, turn_s, stage_ends):
        super().__init__(client, cache_directory)
        self.key, self._weights_hash, self._has_turn = key, None, asyncio.Event()
        self._turn_s, self._stage_ends = turn_s, stage_ends

    async def take_turn(self):
        await run_until_first_exit(self._poll_continuously(), self._follow_head(), self._train())

    def _create_presence(self):
        reply, sequence = self.reply, time.time_ns() >> 10
        turn_id = reply.turn.turn_id if reply and reply.turn else None
        revision = reply.revision if reply else None
        return Presence("device", sequence, self._weights_hash, turn_id, seen_revision=revision)

    async def _poll_continuously(self):
        while True:
            reply = self.reply = await send_poll(self.client, self.key, self._create_presence)
            if reply.turn is not None:
                self._has_turn.set()
            elif reply.revision is None:
                await asyncio.sleep(reply.poll_interval_ms / 1000)

    async def _follow_head(self):
        while True:
            reply = self.reply
            if reply and reply.turn is None and self._weights_hash != reply.head_hash:
                await self._synchronizer.get_weights(reply.head_version)
                self._weights_hash = reply.head_hash
                await send_poll(self.client, self.key, self._create_presence)
            await asyncio.sleep(0.01)

    async def encode_delta(self, turn):
        return await self._record_stage("training", super().encode_delta(turn))

    async def upload_turn(self, turn):
        return await self._record_stage("upload", super().upload_turn(turn))

    async def _record_stage(self, name, awaitable):
        result = await awaitable
        self._stage_ends.append((time.monotonic(), name))
        return result

    async def _train(self):
        await self._record_stage("gate and handoff", self._has_turn.wait())
        turn = self.reply.turn
        await asyncio.sleep(self._turn_s)
        while True:
            try:
                return await self._record_stage("submission", self.submit_turn(turn))
            except RequestError as error:
                if error.code not in (ErrorCode.SEGMENT_MISSING, ErrorCode.SLOT_UNAVAILABLE):
                    return None


async def run_members(clients, directory, calls, turn_s, end_time):
    async def take_turn(index, reply):
        async with clients.create_client(f"member-{index}") as client:
            client.retry_policy.record_presence_reply(reply)
            key = derive_key(clients.operator, index)
            await Member(client, key, directory / str(index), turn_s, stage_ends).take_turn()
        shutil.rmtree(directory / str(index))

    async def receive_calls():
        async with asyncio.TaskGroup() as tasks:
            while True:
                while not calls.empty():
                    tasks.create_task(take_turn(*calls.get()))
                await asyncio.sleep(0.02)

    stage_ends = []
    await run_until(end_time, [receive_calls()])
    return stage_ends


async def accept_turns(clients, directory, end_time):
    """Return the times at which versions were accepted."""

    async def answer_jobs(kind, request_type, findings):
        while True:
            if job := await validator.client.poll_job(kinds=(kind,)):
                subject_hash = compute_subject_hash(job.turn)
                try:
                    await validator.send_request(
                        request_type(job.turn.turn_id, subject_hash, findings)
                    )
                except RequestError as error:
                    click.echo(f"The {kind} of turn {job.turn.turn_id} was refused: {error}")
                else:
                    times[kind].append(time.monotonic())

    async def pause_network():
        await sleep_until(end_time - DRAIN_S)
        await clients.operator.set_paused(True)

    validator = ScriptedValidator(NetworkLayout(directory), directory / "validator")
    times = {JobKind.GATE: [], JobKind.AUDIT: []}
    findings = GATE_FINDINGS[commands.GateDecision.ACCEPT]
    await clients.operator.apply_initial_funding()
    await clients.operator.change_parameters({"window_ms": 8000}, "Longer than in tests.")
    async with validator.client:
        gates = answer_jobs(JobKind.GATE, commands.ReportGate, findings)
        await run_until(
            end_time,
            [gates, pause_network(), answer_jobs(JobKind.AUDIT, commands.ReportAudit, FULL_SCORE)],
        )
    return times[JobKind.GATE]


def get_end_time(schedule):
    return schedule.phases[-1].end_time + GAP_S / 2 + DRAIN_S


def report_stages(schedule, turn_s):
    """Run the members, and print the mean duration of each stage of a turn."""
    directory, end_time = schedule.directory / "members", get_end_time(schedule)
    queues = [multiprocessing.SimpleQueue() for _ in range(MEMBER_PROCESS_COUNT)]

    def pass_call(index, reply):
        queues.append(queues.pop(0))
        queues[0].put((index, reply))

    start_process(poll_accounts, schedule, range(FRONT_COUNT), end_time, pass_call)
    result_getters = [
        start_process(run_members, schedule, directory, calls, turn_s, end_time) for calls in queues
    ]
    stage_ends = sorted(item for get_result in result_getters for item in get_result())
    for phase in schedule.phases:
        durations_ms = defaultdict(list)
        for (start_time, _), (stop_time, name) in itertools.pairwise(stage_ends):
            if phase.start_time < stop_time and start_time < phase.end_time:
                durations_ms[name].append(1000 * (stop_time - start_time))
        means = (f"{name} {np.mean(values):.0f}" for name, values in sorted(durations_ms.items()))
        click.echo(f"{phase.name}: {', '.join(means)} ms")


def report_version_rates(schedule):
    """Run the validator, and print the rate of its acceptances."""
    end_time = get_end_time(schedule)
    times = [*start_process(accept_turns, schedule, schedule.directory, end_time)(), end_time]
    for phase in schedule.phases:
        interval = (phase.start_time, phase.end_time)
        first, last = np.interp(interval, times, range(len(times)))
        rate = 60 * (last - first) / (phase.end_time - phase.start_time)
        gap_s = np.diff(np.clip(times, *interval)).max()
        click.echo(f"{phase.name}: {rate:.1f} versions a minute, longest gap {gap_s:.1f} s")
