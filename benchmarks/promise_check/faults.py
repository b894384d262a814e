"""Random overlapping faults of replicas, workers, validators and pipeline members."""

import asyncio
import contextlib
import itertools
import random
import signal

import psutil

from benchmarks.promise_check.network import CONTRIBUTORS, REPLICAS, VALIDATORS, Network
from benchmarks.promise_check.recorder import Client

# Kinds, the nodes to draw from, and the possible numbers of nodes.
_SERIES = [
    (("kill", "pause", "partition", "one_way_partition", "stop"), REPLICAS, (1, 1, 1, 2, 3)),
    (("pause", "kill_workers", "pause_workers", "reboot", "empty_disk"), REPLICAS, (1,)),
    (("kill", "pause"), VALIDATORS, (1, 1, 2)),
    (("kill", "pause", "pause", "stop"), CONTRIBUTORS, (1, 2, 3, 4)),
]


async def wait_until_current(client: Client, name: str) -> None:
    async with asyncio.timeout(180):
        while True:
            reply = await client.send_attempt(REPLICAS.index(name), "/v1/replica")
            if reply["body"].get("recovery_state") == "current":
                return
            await asyncio.sleep(0.05)


class FaultInjector:
    def __init__(self, network: Network, client: Client, seed: int) -> None:
        self._network = network
        self._client = client
        self._generator = random.Random(seed)
        self._faulted_names: set[str] = set()

    async def inject_until(self, is_finished: asyncio.Event) -> None:
        await asyncio.gather(*(self._run_series(is_finished, *series) for series in _SERIES))

    async def _run_series(
        self,
        is_finished: asyncio.Event,
        kinds: tuple[str, ...],
        candidates: list[str],
        counts: tuple[int, ...],
    ) -> None:
        generator = self._generator
        while not is_finished.is_set():
            names = generator.sample(candidates, len(candidates))
            leader_id = (await self._client.fetch_json("/v1/replica"))["leader_id"]
            if generator.random() < 0.5:
                names.sort(key=f"replica-{leader_id}".__ne__)
            names = [name for name in names if name not in self._faulted_names]
            names = names[: generator.choice(counts)]
            await self.inject_fault(generator.choice(kinds), names, generator.uniform(0.2, 5))
            await asyncio.sleep(generator.uniform(1, 8))

    async def inject_fault(self, kind: str, names: list[str], duration_s: float = 0) -> None:
        self._faulted_names.update(names)
        await asyncio.gather(*(self._fault_node(kind, name, names, duration_s) for name in names))
        self._faulted_names.difference_update(names)

    async def _fault_node(self, kind: str, name: str, names: list[str], duration_s: float) -> None:
        network = self._network
        label = f"{name.partition('-')[0]} {kind}"
        self._client.recorder.write_record("fault", name=label, node=name, duration_s=duration_s)
        if kind.endswith("partition"):
            links = list(itertools.product([name], set(REPLICAS) - set(names)))
            links += [link[::-1] for link in links if kind == "partition"]
            network.blocked_links.update(links)
            await asyncio.sleep(duration_s)
            network.blocked_links.subtract(links)
        elif kind.startswith("pause") or kind == "kill_workers":
            process = psutil.Process(network.processes[name].pid)
            targets = process.children() if kind.endswith("workers") else [process]
            _send_signal(targets, signal.SIGKILL if kind == "kill_workers" else signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            _send_signal(targets, signal.SIGCONT)
        else:
            await network.stop_node(name, signal.SIGTERM if kind == "stop" else signal.SIGKILL)
            if kind == "reboot":
                (network.root / name / "write-counter").unlink(missing_ok=True)
            if kind == "empty_disk":
                network.erase_disk(name)
            await asyncio.sleep(duration_s)
            network.start_node(name)
            if kind in ("reboot", "empty_disk"):
                await wait_until_current(self._client, name)


def _send_signal(processes: list[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
