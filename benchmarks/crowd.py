"""Measures the chain's rate while a queue with real tickets reconnects and the leader is killed.

Usage: python -m benchmarks.crowd [--online-count 20000] [--download-count 2000] [--seconds 60]

Every client waits with a real ticket. One that is called moves to the main process, which stands
for her own machine: it downloads the head, holds the turn and submits a random delta.
"""

import asyncio
import contextlib
import gc
import itertools
import multiprocessing
import os
import shutil
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path

import click

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.initialization import write_network
from mirelay.protocol import commands
from mirelay.protocol.api import JobKind, Presence, QueueState
from mirelay.protocol.entries import Proposal
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.signing import Purpose
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.simulation.light_clients.accounts import derive_key
from mirelay.simulation.light_clients.prefill import prefill_ledger, sign_registrations
from mirelay.simulation.light_clients.process_limits import prepare_for_many_connections
from mirelay.simulation.light_clients.surge import download_head
from tests.support.actors import ScriptedContributor, ScriptedValidator
from tests.support.models import create_handmade_model, create_specification

TURN_S = 4
PARAMETERS = {
    "lease_ms": 3000,
    "turn_timeout_ms": 20_000,
    "gate_timeout_ms": 60_000,
    "pipeline_depth": 1,
}
ROW_COUNT = 16_384  # 2.1M parameters.
DEPOSIT = 400
FRONT_COUNT = 300  # They are online from the start, and reconnect when the leader is killed.
KILL_DELAY_S = 5
POLLING_PROCESS_COUNT = 4
DOWNLOADING_PROCESS_COUNT = 2  # For the last accounts, whose downloads would delay the others.
START_DELAY_S = 5


async def send_poll(client, key, create_presence):
    while True:
        try:
            return await client.send_presence(key, create_presence)
        except RequestError as error:
            if error.code is not ErrorCode.STALE_SEQUENCE:  # A later attempt arrived first.
                raise


class Crowd:
    """The waiting clients of one process. Their sequence numbers are times."""

    def __init__(self, directory, indices, is_downloading, calls):
        self.outcomes, self.delays_s, self.byte_count = Counter(), [], 0
        self._operator = Operator.load(directory)
        self._keys = {index: derive_key(self._operator, index) for index in indices}
        self._is_downloading = is_downloading
        self._calls = calls

    async def run(self, start_time, end_time):
        gc.freeze()
        gc.set_threshold(50_000)  # Real clients do not share one garbage collector.
        await asyncio.sleep(start_time - time.monotonic())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(end_time - time.monotonic()), asyncio.TaskGroup() as tasks:
                for index in self._keys:
                    tasks.create_task(self._wait_for_call(index, start_time, tasks))
        return self.outcomes, self.delays_s, self.byte_count

    async def _wait_for_call(self, index, connect_time, tasks):
        client = NetworkClient(self._operator.invite, observer=self._record_attempt, timeout_s=3600)
        async with client, contextlib.AsyncExitStack() as stack:
            for poll_count in itertools.count():
                start_time = time.monotonic()
                reply = await send_poll(
                    client, self._keys[index], lambda: Presence("device", time.monotonic_ns() >> 10)
                )
                if poll_count == 0:
                    self.delays_s.append(time.monotonic() - connect_time)
                    if self._is_downloading:
                        download = tasks.create_task(download_head(client, self._record_download))
                        stack.callback(download.cancel)
                if reply.state is not QueueState.WAITING:
                    self._calls.put((index, reply))
                    return
                await asyncio.sleep(start_time + reply.poll_interval_ms / 1000 - time.monotonic())

    def _record_attempt(self, attempt):
        code = attempt.error.code.value if attempt.error else "ok"
        self.outcomes["failed" if attempt.failure else code] += 1

    def _record_download(self, byte_count):
        self.byte_count += byte_count


def run_crowd(arguments, calls, results, start_time, end_time):
    prepare_for_many_connections()
    result = asyncio.run(Crowd(*arguments, calls).run(start_time, end_time))
    results.put((arguments[1].start >= FRONT_COUNT, result))


class Holder(ScriptedContributor):
    """A called account. She takes one turn, and then goes offline."""

    def __init__(self, client, key, cache_directory):
        super().__init__(client, cache_directory)
        self.key, self._weights_hash, self._has_turn = key, None, asyncio.Event()

    async def take_turn(self):
        """Return the interval of her training, once her result is submitted."""
        return await run_until_first_exit(
            self._poll_continuously(), self._follow_head(), self._train()
        )

    def _create_presence(self):
        reply, sequence = self.reply, time.monotonic_ns() >> 10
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

    async def _train(self):
        await self._has_turn.wait()
        turn, start_time = self.reply.turn, time.monotonic()
        await asyncio.sleep(TURN_S)
        while True:
            try:
                await self.submit_turn(turn)
                return start_time, start_time + TURN_S
            except RequestError as error:
                if error.code is not ErrorCode.SEGMENT_MISSING:
                    return start_time, start_time


async def run_holders(operator, calls, directory, trainings):
    async def take_turn(index, reply):
        async with NetworkClient(operator.invite, timeout_s=3600) as client:
            client.retry_policy.record_presence_reply(reply)
            holder = Holder(client, derive_key(operator, index), directory / str(index))
            trainings[index] = await holder.take_turn()
        shutil.rmtree(directory / str(index))

    async with asyncio.TaskGroup() as tasks:
        while True:
            while not calls.empty():
                tasks.create_task(take_turn(*calls.get()))
            await asyncio.sleep(0.02)


async def accept_turns(validator):
    async with validator.client:
        while True:
            if job := await validator.client.poll_job(kinds=(JobKind.GATE, JobKind.AUDIT)):
                turn_id, subject_hash = job.turn.turn_id, compute_subject_hash(job.turn)
                gate = commands.ReportGate(turn_id, subject_hash)
                audit = commands.ReportAudit(turn_id, subject_hash, 1_000_000)
                await validator.send_request(gate if job.kind is JobKind.GATE else audit)


async def kill_leader(cluster, client, kill_time, end_time):
    """Return the number of elections. The leader is looked up before the surge."""
    leader_id = await cluster.wait_until_serving()
    term = (await client.get_replica_status(leader_id)).term
    await asyncio.sleep(kill_time - time.monotonic())
    cluster.kill_node(Role.REPLICA, leader_id)
    await asyncio.sleep(end_time + 2 * TURN_S - time.monotonic())  # The last turn ends.
    return (await client.get_replica_status(await cluster.wait_until_serving())).term - term


def create_proposals(operator, online_count):
    yield from sign_registrations(operator, online_count, DEPOSIT)
    requests = [(derive_key(operator, i), commands.JoinQueue()) for i in range(online_count)]
    requests.append((operator.key, commands.FundPool(10**6)))
    messages = (key.sign(operator.invite.network_id, Purpose.REQUEST, r) for key, r in requests)
    while batch := tuple(itertools.islice(messages, 128)):
        yield Proposal(0, batch)


def compute_rate(trainings, start_time, end_time):
    overlaps_s = (min(end, end_time) - max(start, start_time) for start, end in trainings.values())
    return sum(max(overlap_s, 0) for overlap_s in overlaps_s) / (end_time - start_time)


async def measure_surge(cluster, directory, online_count, download_count, seconds):
    layout, context = cluster.layout, multiprocessing.get_context("spawn")
    operator, calls, results = Operator.load(layout.directory), context.Queue(), context.Queue()
    await cluster.wait_until_serving()
    surge_time = time.monotonic() + START_DELAY_S + seconds / 2
    end_time, trainings = surge_time + seconds, {}
    split = online_count - download_count
    crowds = [
        (layout.directory, range(start + offset, stop, count), start == split)
        for start, stop, count in (
            (0, FRONT_COUNT, 1),
            (FRONT_COUNT, split, POLLING_PROCESS_COUNT),
            (split, online_count, DOWNLOADING_PROCESS_COUNT),
        )
        for offset in range(count)
    ]
    for crowd in crowds:
        arguments = (crowd, calls, results, surge_time if crowd[1].start else 0, end_time)
        context.Process(target=run_crowd, args=arguments, daemon=True).start()
    async with NetworkClient(operator.invite) as client:
        election_count = await run_until_first_exit(
            kill_leader(cluster, client, surge_time + KILL_DELAY_S, end_time),
            run_holders(operator, calls, directory / "holders", trainings),
            accept_turns(ScriptedValidator(layout, directory / "validator")),
        )
    parts = [part for is_surge, part in (results.get(timeout=60) for _ in crowds) if is_surge]
    outcomes = sum((part[0] for part in parts), Counter())
    delays_s = [delay_s for part in parts for delay_s in part[1]]
    idle_rate = compute_rate(trainings, min(trainings.values())[0], surge_time)
    rate = compute_rate(trainings, surge_time, end_time)
    click.echo(
        f"Chain rate: {idle_rate:.2f} idle, {rate:.2f} in the surge, {rate / idle_rate:.0%} kept\n"
        f"Reconnected: {len(delays_s):,} clients, median {statistics.median(delays_s):.1f} s, "
        f"last {max(delays_s):.1f} s\n"
        f"Attempts of the crowd: {outcomes.total():,}, {dict(outcomes.most_common())}\n"
        f"Downloaded: {sum(part[2] for part in parts) / 1e9:.1f} GB. Elections: {election_count}\n"
        f"Tickets of the holders: {list(trainings)}\n"
        f"Load average: {os.getloadavg()[0]:.0f}"
    )


@click.command()
@click.option("--online-count", type=click.IntRange(FRONT_COUNT), default=20_000)
@click.option("--download-count", type=click.IntRange(0), default=2000)
@click.option("--seconds", type=click.IntRange(20, 600), default=60, help="Length of the surge.")
def main(online_count, download_count, seconds):
    with tempfile.TemporaryDirectory() as name, reserve_replicas(5) as replicas:
        directory = Path(name)
        specification = create_specification(directory, replicas, PARAMETERS, turn_seconds=TURN_S)
        layout = write_network(
            specification, create_handmade_model(ROW_COUNT), directory / "network"
        )
        proposals = create_proposals(Operator.load(layout.directory), online_count)
        asyncio.run(prefill_ledger(layout, proposals))
        with LocalCluster(layout) as cluster:
            cluster.start_nodes(Role.REPLICA)
            asyncio.run(measure_surge(cluster, directory, online_count, download_count, seconds))


if __name__ == "__main__":
    main()
