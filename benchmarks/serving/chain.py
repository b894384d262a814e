"""The front of the queue, and a validator that accepts every turn. Each member is a newcomer."""

import asyncio
import multiprocessing
import shutil
import time

import click
import numpy as np

from benchmarks.scripted_turns import ScriptedAuthor, accept_all_turns
from benchmarks.serving.crowds import poll_accounts
from benchmarks.serving.preparation import FRONT_COUNT, TURN_S
from benchmarks.serving.schedule import GAP_S, run_until, sleep_until, start_process
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.simulation.light_clients.accounts import derive_key
from tests.support.actors import ScriptedValidator

MEMBER_PROCESS_COUNT = 4
DRAIN_S = 12  # From the pause until the last turn is audited. The checker needs all turns closed.


async def run_members(clients, directory, calls, end_time):
    """Each called account downloads the head, takes one turn, and goes offline."""

    async def take_turn(index, reply):
        async with clients.create_client(f"member-{index}") as client:
            client.retry_policy.record_presence_reply(reply)
            synchronizer = WeightsSynchronizer(client, directory / str(index))
            key = derive_key(clients.operator, index)
            author = ScriptedAuthor(
                client, key, lambda version, _: synchronizer.get_weights(version)
            )
            await author.take_turn(TURN_S)
        shutil.rmtree(directory / str(index), ignore_errors=True)

    async def receive_calls():
        async with asyncio.TaskGroup() as tasks:
            while True:
                while not calls.empty():
                    tasks.create_task(take_turn(*calls.get()))
                await asyncio.sleep(0.02)

    await run_until(end_time, [receive_calls()])


async def accept_turns(clients, directory, end_time):
    """Return the times at which versions were accepted."""

    async def pause_network():
        await sleep_until(end_time - DRAIN_S)
        await clients.operator.set_paused(True)

    validator, times = ScriptedValidator(NetworkLayout(directory), directory / "validator"), []
    await clients.operator.apply_initial_funding()
    async with validator.client as client:
        jobs = accept_all_turns(client, validator.key, lambda: times.append(time.monotonic()))
        await run_until(end_time, [jobs, pause_network()])
    return times


def get_end_time(schedule):
    return schedule.phases[-1].end_time + GAP_S / 2 + DRAIN_S


def run_front(schedule):
    """Poll for the front of the queue, and take each turn in one of the members' processes."""
    directory, end_time = schedule.directory / "members", get_end_time(schedule)
    queues = [multiprocessing.SimpleQueue() for _ in range(MEMBER_PROCESS_COUNT)]

    def pass_call(index, reply):
        queues.append(queues.pop(0))
        queues[0].put((index, reply))

    online_time = time.monotonic() + GAP_S
    start_process(poll_accounts, schedule, range(FRONT_COUNT), online_time, end_time, pass_call)
    for get_result in [
        start_process(run_members, schedule, directory, calls, end_time) for calls in queues
    ]:
        get_result()


def report_version_rates(schedule):
    """Run the validator, and print the rate of its acceptances."""
    end_time = get_end_time(schedule)
    times = [*start_process(accept_turns, schedule, schedule.directory, end_time)(), end_time]
    for phase in schedule.phases:
        interval = (phase.start_time, phase.end_time)
        first, last = np.interp(interval, times, range(len(times)))
        rate = 60 * (last - first) / (phase.end_time - phase.start_time)
        gap_s = np.diff([phase.start_time, *np.clip(times, *interval)]).max()
        click.echo(f"{phase.name}: {rate:.1f} versions a minute, longest gap {gap_s:.1f} s")
