"""Random overlapping faults of replicas, their child processes, validators and contributors.

Each draw depends on the seed and the wall clock, so separate machines inject it at the same time.
"""

import asyncio
import contextlib
import itertools
import random
import signal
import time
from collections.abc import Callable

import psutil

from benchmarks.promise_check.links import Link
from benchmarks.promise_check.network import CONTRIBUTORS, PUBLIC_SOURCE, REPLICAS, VALIDATORS
from benchmarks.promise_check.supervisor import Supervisor

_PERIOD_S = 10  # Each series starts one fault at a random time in each period.
# Kinds, the nodes to draw from, and the possible numbers of nodes.
_SERIES = [
    (("kill", "pause", "partition", "one_way_partition", "stop"), REPLICAS, (1, 1, 2, 3)),
    (("kill_children", "pause_children", "reboot", "empty_disk", "corrupt_state"), REPLICAS, (1,)),
    (("kill", "pause"), VALIDATORS, (1, 1, 2)),
    (("kill", "pause", "stop"), CONTRIBUTORS, (1, 2, 3, 4)),
]
# At most two faults of a series overlap, so one public link always has its full bandwidth.
_LINK_SERIES = [
    (("peer_link_delay", "peer_link_rate"), REPLICAS, (1, 2, 3)),
    (("public_link_delay", "public_link_rate"), REPLICAS, (1, 1, 2)),
    (("public_link_outage", "public_link_flapping"), REPLICAS, (1, 3, 5)),
]
LINK_FAULT_KINDS = [kind for kinds, _, _ in _LINK_SERIES for kind in kinds]
_SERVER_SERIES = [series for series in _SERIES if series[1] != CONTRIBUTORS] + _LINK_SERIES
_SUSTAINED_FAULT_S = 25
_SUSTAINED_RATE_BYTES_PER_S = 20_000
_RECOVERY_S = 3  # Between separate faults, so that the next one meets new turns.
_MIN_DEGRADATION_S = 5  # Longer than the lease and the slot.
_LEADER_PARTITION_S = 3  # Longer than an election.


class FaultInjector:
    def __init__(self, supervisor: Supervisor, seed: int, *, is_server_only: bool) -> None:
        self._series = _SERVER_SERIES if is_server_only else _SERIES
        self._supervisor = supervisor
        self._network = supervisor.network
        self._seed = seed
        self._tasks: list[asyncio.Task[None]] = []

    async def inject_while(self, is_enabled: Callable[[], bool]) -> None:
        """A series has coprime numbers of kinds and counts, so it visits every pair in turn."""
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(_PERIOD_S - time.time() % _PERIOD_S)
                period_index = round(time.time() / _PERIOD_S)
                for kinds, candidates, counts in self._series:
                    generator = random.Random(f"{self._seed} {period_index} {kinds}")
                    kind = kinds[period_index % len(kinds)]
                    names = generator.sample(candidates, counts[period_index % len(counts)])
                    group.create_task(self._inject_fault(kind, names, generator, is_enabled))

    async def start_leader_partition(self, name: str) -> None:
        """Block the links to replica `name`, and return while the old leader still proposes."""
        leader, *followers = await self._list_replicas_from_leader()
        sources = followers if name == leader else [leader]
        links = [self._network.links[source, name] for source in sources]
        self._tasks.append(asyncio.create_task(_block_temporarily(links, _LEADER_PARTITION_S)))

    async def inject_separate_link_faults(self) -> None:
        """Overlapping faults can mask each other, so each kind also occurs alone."""
        generator = random.Random(self._seed)
        for kinds, _, counts in _LINK_SERIES:
            for kind, selection in itertools.product(
                kinds, (slice(1), slice(1, 3), slice(max(counts)))
            ):
                names = (await self._list_replicas_from_leader())[selection]
                await self._degrade_links(kind, names, generator.uniform(2, 5), generator)
                await asyncio.sleep(_RECOVERY_S)

    async def inject_sustained_link_faults(self) -> None:
        """Each fault outlasts several turn timeouts, and lets polls pass but no segment in time."""
        for selection in (slice(1), slice(1, 3)):
            names = (await self._list_replicas_from_leader())[selection]
            rates = [self._network.links[PUBLIC_SOURCE, name].rates_bytes_per_s for name in names]
            await _append_temporarily(rates, _SUSTAINED_RATE_BYTES_PER_S, _SUSTAINED_FAULT_S)
            await asyncio.sleep(_RECOVERY_S)
        links = [self._network.links[PUBLIC_SOURCE, name] for name in REPLICAS]
        for _ in range(_SUSTAINED_FAULT_S):
            await _block_temporarily(links, 1.2)
            await asyncio.sleep(0.03)

    async def _list_replicas_from_leader(self) -> list[str]:
        leader_id = (await self._supervisor.client.fetch_json("/v1/replica")).get("leader_id") or 0
        return REPLICAS[leader_id:] + REPLICAS[:leader_id]

    async def _inject_fault(
        self, kind: str, names: list[str], generator: random.Random, is_enabled: Callable[[], bool]
    ) -> None:
        duration_s, targets_leader = generator.uniform(0.2, 5), generator.random() < 0.5
        await asyncio.sleep(generator.uniform(0, _PERIOD_S))
        if is_enabled() and targets_leader and names[0] in REPLICAS:
            client = self._supervisor.client
            status = (await client.send_attempt(REPLICAS.index(names[0]), "/v1/replica"))["body"]
            if (leader := f"replica-{status.get('leader_id')}") in set(REPLICAS) - set(names):
                names[0] = leader
        if not is_enabled():
            return
        if kind.endswith("partition"):
            await self._block_links(kind, names, duration_s)
            return
        if kind in LINK_FAULT_KINDS:
            await self._degrade_links(kind, names, duration_s, generator)
            return
        locks = self._supervisor.locks
        names = [name for name in names if name in locks and not locks[name].locked()]
        await asyncio.gather(*(self._fault_node(kind, name, duration_s) for name in names))

    async def _block_links(self, kind: str, names: list[str], duration_s: float) -> None:
        links = [(name, peer) for name in names for peer in REPLICAS if peer not in names]
        links += [link[::-1] for link in links if kind == "partition"]
        await _block_temporarily([self._network.links[link] for link in links], duration_s)
        await self._report_link_fault(kind, names)

    async def _degrade_links(
        self, kind: str, names: list[str], duration_s: float, generator: random.Random
    ) -> None:
        keys = [key for key in itertools.permutations(REPLICAS, 2) if set(key) & set(names)]
        if kind.startswith("public"):
            keys = [(PUBLIC_SOURCE, name) for name in names]
        links, long_s = [self._network.links[key] for key in keys], _MIN_DEGRADATION_S + duration_s
        if kind.endswith("outage"):
            await _block_temporarily(links, duration_s)
        elif kind.endswith("flapping"):
            for _ in range(int(long_s)):
                await _block_temporarily(links, generator.uniform(0.6, 1.2))
                await asyncio.sleep(generator.uniform(0.1, 0.4))
        elif kind.endswith("delay"):
            delay_s = generator.uniform(0.05, 1)
            await _append_temporarily([link.delays_s for link in links], delay_s, long_s)
        else:
            rate = 10 ** generator.uniform(4, 5.5)
            await _append_temporarily([link.rates_bytes_per_s for link in links], rate, long_s)
        await self._report_link_fault(kind, names)

    async def _report_link_fault(self, kind: str, names: list[str]) -> None:
        for name in self._supervisor.locks.keys() & names:
            await self._supervisor.send_fault(kind, name)

    async def _fault_node(self, kind: str, name: str, duration_s: float) -> None:
        supervisor, client = self._supervisor, self._supervisor.client
        async with supervisor.locks[name]:
            # The promises assume that only a minority has lost state at any time.
            if kind == "empty_disk" and not all(
                await asyncio.gather(*map(client.is_replica_current, client.recorder.replica_ids))
            ):
                return
            if kind == "pause":
                await supervisor.pause_node(name, duration_s)
            elif kind.endswith("children"):
                self._signal_children(name, signal.SIGKILL if "kill" in kind else signal.SIGSTOP)
                await asyncio.sleep(duration_s)
                self._signal_children(name, signal.SIGCONT)
            else:
                await self._restart_node(kind, name, duration_s)
            await supervisor.send_fault(kind, name)

    async def _restart_node(self, kind: str, name: str, duration_s: float) -> None:
        supervisor, network = self._supervisor, self._network
        if kind == "reboot" or (kind == "kill" and network.disks):
            await supervisor.cut_power(name)
        else:
            await supervisor.stop_node(name, signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        if kind == "empty_disk":
            network.erase_disk(name)
        elif kind == "corrupt_state":
            supervisor.corrupted_names.add(name)
            paths = list((network.root / name).glob("data/state/*.sst"))
            if paths and (content := bytearray((path := random.choice(paths)).read_bytes())):
                content[random.randrange(len(content))] ^= 1
                path.write_bytes(content)
        await asyncio.sleep(duration_s)
        await supervisor.start_node(name)

    def _signal_children(self, name: str, signal_number: int) -> None:
        """The children are the read workers and the process that rebuilds weights."""
        with contextlib.suppress(psutil.NoSuchProcess):
            for child in psutil.Process(self._network.processes[name].pid).children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    child.send_signal(signal_number)


async def _block_temporarily(links: list[Link], duration_s: float) -> None:
    for link in links:
        link.block_count += 1
    await asyncio.sleep(duration_s)
    for link in links:
        link.block_count -= 1


async def _append_temporarily(lists: list[list[float]], value: float, duration_s: float) -> None:
    for values in lists:
        values.append(value)
    await asyncio.sleep(duration_s)
    for values in lists:
        values.remove(value)
