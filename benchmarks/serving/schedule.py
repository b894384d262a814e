"""What all machines of a run share. Their wall clocks must agree within about 0.1 s."""

import asyncio
import gc
import multiprocessing
import time
from dataclasses import dataclass
from pathlib import Path

import click
from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, HistoryWriter
from mirelay.simulation.light_clients.process_limits import prepare_for_many_connections
from mirelay.simulation.recorder import ExchangeRecorder

GAP_S = 8  # Between phases. The clients of a `rates` phase connect in it.
ARGUMENT_COUNTS = {"idle": 0, "downloads": 1, "flood": 1, "joins": 2, "rates": 2, "surge": 2}


@dataclass(frozen=True)
class Phase:
    name: str
    kind: str
    arguments: tuple[int, ...]
    start_time: float  # Monotonic.
    end_time: float


@dataclass(frozen=True)
class Schedule:
    directory: Path
    phases: tuple[Phase, ...]

    @classmethod
    def parse_arguments(cls, directory, unix_time, texts):
        phases, start_time = [], time.monotonic() + unix_time - time.time()
        for text in texts:
            kind, seconds, *arguments = text.split(":")
            if ARGUMENT_COUNTS.get(kind) != len(arguments):
                raise click.BadParameter(f"Phase {text!r} has an unknown kind or argument count.")
            end_time = start_time + int(seconds)
            phases.append(Phase(text, kind, tuple(map(int, arguments)), start_time, end_time))
            start_time = end_time + GAP_S
        return cls(directory, tuple(phases))


class ClientFactory:
    """Creates the recorded clients of one process."""

    def __init__(self, directory):
        self.operator = Operator.load(directory)
        self.history = HistoryWriter(directory / HISTORY_DIRECTORY_NAME, "clients")

    def create_client(self, client_id, replica_id=None):
        invite = self.operator.invite
        if replica_id is not None:
            invite = replace(invite, urls=(invite.urls[replica_id],))
        recorder = ExchangeRecorder(self.history, client_id)
        return NetworkClient(invite, observer=recorder, timeout_s=3600)


async def sleep_until(end_time):
    await asyncio.sleep(end_time - time.monotonic())


async def run_until(end_time, coroutines):
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    await sleep_until(end_time)
    for task in tasks:
        if not task.cancel():
            task.result()


def start_process(function, schedule, *arguments):
    """Run `await function(clients, *arguments)`. Return a function that waits for its result."""

    def run_function():
        prepare_for_many_connections()
        gc.freeze()
        gc.set_threshold(200_000)  # Real clients do not share one garbage collector.
        sender.send(asyncio.run(function(ClientFactory(schedule.directory), *arguments)))

    receiver, sender = multiprocessing.Pipe(duplex=False)
    with sender:
        multiprocessing.get_context("fork").Process(target=run_function, daemon=True).start()
    return receiver.recv
