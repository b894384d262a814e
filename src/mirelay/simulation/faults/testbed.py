"""The nodes of a run and the links between them, with the supervision of both."""

import asyncio
import contextlib
import functools
import sys
import time
import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn, Self

import msgspec
import tomli_w

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.consensus.write_counter import get_default_counter_path
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.tokens import Invite
from mirelay.simulation.cluster.pipes import watch_pipe
from mirelay.simulation.cluster.recorded import RecordedCluster
from mirelay.simulation.faults.links import Link
from mirelay.simulation.faults.nodes import Node, Process
from mirelay.simulation.faults.settings import SITE_NAMES, NodeRole
from mirelay.simulation.faults.triggers import TriggerDetector
from mirelay.simulation.history import HistoryWriter, MajorityOutage, ProcessExit
from mirelay.simulation.performance.hardware import BYTES_PER_MBIT, LinkProfile
from mirelay.simulation.performance.shaping import AccessLink, ShapedLink
from mirelay.simulation.recorder import get_observer_context

# The source of all clients that no fault selects: cheaters, vanishing holders and the load.
SHARED_SOURCE = "clients"
POLL_INTERVAL_S = 0.05
_STATUS_INTERVAL_S = 0.1
_ERROR_EXIT_CODE = 1
_SITE_BYTES_PER_S = 1000 * BYTES_PER_MBIT


class Testbed:
    """Routes every process through proxies. Only the harness's own clients connect directly."""

    def __init__(self, cluster: RecordedCluster, history: HistoryWriter) -> None:
        if sys.platform != "linux":
            raise ConfigError(f"A scenario with faults needs Linux, and this is {sys.platform}.")
        self.nodes: list[Node] = []
        self.links: dict[tuple[str, str], Link] = {}  # By source and destination.
        self.triggers = TriggerDetector()
        self.direct_invite = cluster.invite
        self.slot_pipe_path = cluster.directory / "slots"
        self._exit_stack = contextlib.ExitStack()
        self._cluster = cluster
        self._control_root = cluster.directory / "faults"
        self._history = history
        self._outage_start_s: float | None = None

    async def __aenter__(self) -> Self:
        self._exit_stack.enter_context(watch_pipe(self.slot_pipe_path, self.triggers.observe_slots))
        layout = self._cluster.layout
        for role in Role:
            for index in range(layout.count_nodes(role)):
                node = self.add_node(
                    NodeRole(role),
                    index,
                    self._cluster.get_command(role, index),
                    functools.partial(self._cluster.start_command, role, index),
                    layout.get_data_directory(role, index),
                )
                await self._route_member(node, layout.get_config_path(role, index))
        honest_count = self._cluster.scenario.population.honest_count
        for index, source in enumerate(
            [*(f"honest-{i}" for i in range(honest_count)), SHARED_SOURCE]
        ):
            await self._create_links(source, index, self.direct_invite.urls)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        for node in self.nodes:
            node.kill_process()
            if node.counter_path is not None:
                node.counter_path.unlink(missing_ok=True)
        self._exit_stack.close()
        for link in self.links.values():
            await link.close()

    @property
    def replicas(self) -> list[Node]:
        return self.list_nodes(NodeRole.REPLICA)

    @property
    def minority_count(self) -> int:
        return len(self.replicas) // 2

    def list_nodes(self, *roles: NodeRole) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]

    def add_node(
        self,
        role: NodeRole,
        index: int,
        command: Sequence[str],
        spawn: Callable[[Sequence[str]], Process],
        data_directory: Path,
    ) -> Node:
        log_path = self._cluster.log_directory / f"{role}-{index}.log"
        node = Node(role, index, command, spawn, data_directory, self._control_root, log_path)
        self.nodes.append(node)
        return node

    def start_nodes(self, role: Role) -> None:
        for node in self.list_nodes(NodeRole(role)):
            node.start_if_due()

    def create_invite(self, name: str) -> Invite:
        """Return an invite with the proxies of the client `name`."""
        source = name if (name, self.replicas[0].name) in self.links else SHARED_SOURCE
        urls = tuple(self.links[source, replica.name].url for replica in self.replicas)
        return msgspec.structs.replace(self.direct_invite, urls=urls)

    def find_leader(self) -> Node | None:
        """Return the leader of the highest known term, if it is running."""
        statuses = [node.status for node in self.replicas if node.status]
        term = max((status.term for status in statuses), default=0)
        leader_ids = [s.replica_id for s in statuses if s.is_leader and s.term == term]
        return self.replicas[leader_ids[0]] if leader_ids else None

    def track_majority(self) -> None:
        """Record the intervals without a majority. Call this when a fault starts or ends."""
        now_s = time.monotonic()
        if not self._has_majority():
            self._outage_start_s = self._outage_start_s or now_s
        elif self._outage_start_s is not None:
            self._history.write_record(MajorityOutage(self._outage_start_s, now_s))
            self._outage_start_s = None

    async def supervise_nodes(self) -> NoReturn:
        """Restart every process that is down without a fault, and poll the replicas' states."""
        context = get_observer_context(self.direct_invite)
        async with NetworkClient(self.direct_invite, ssl_context=context) as client:
            await run_until_first_exit(
                self._restart_nodes(), *(self._poll_status(client, node) for node in self.replicas)
            )

    def _has_majority(self) -> bool:
        """Whether some running replica can exchange messages with a majority."""
        names = [node.name for node in self.replicas if node.is_running]

        def can_exchange(first: str, second: str) -> bool:
            return not (
                self.links[first, second].is_blocked or self.links[second, first].is_blocked
            )

        return any(
            sum(can_exchange(name, peer) for peer in names if peer != name) >= self.minority_count
            for name in names
        )

    async def _restart_nodes(self) -> NoReturn:
        while True:
            for node in self.nodes:
                if (exit_code := node.reap_process()) is not None:
                    is_expected = node.may_exit and exit_code == _ERROR_EXIT_CODE
                    record = ProcessExit(node.name, exit_code, is_expected, time.monotonic())
                    self._history.write_record(record)
                node.start_if_due()
            self.track_majority()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _poll_status(self, client: NetworkClient, node: Node) -> NoReturn:
        while True:
            process, status = node.process, None
            with contextlib.suppress(NetworkUnavailableError, RequestError):
                status = await client.get_replica_status(node.index)
            node.status = status if node.process is process and node.is_running else None
            await asyncio.sleep(_STATUS_INTERVAL_S)

    async def _create_links(
        self, source: str, source_index: int, urls: Sequence[str]
    ) -> list[Link]:
        links = [
            self._create_link(source, source_index, index, url) for index, url in enumerate(urls)
        ]
        for link in links:
            await link.start()
            self.links[source, link.destination] = link
        return links

    def _create_link(self, source: str, source_index: int, replica_id: int, url: str) -> Link:
        arguments = source, f"replica-{replica_id}", url, self.triggers.observe_chunk
        round_trips_ms = self._cluster.scenario.site_round_trips_ms
        sites = {index % len(SITE_NAMES) for index in (source_index, replica_id)}
        if round_trips_ms is None or len(sites) == 1:
            return Link(*arguments)
        round_trip_s = round_trips_ms[sum(sites) - 1] / 1000
        profile = LinkProfile(_SITE_BYTES_PER_S, _SITE_BYTES_PER_S, round_trip_s)
        return ShapedLink(AccessLink(profile), *arguments)

    async def _route_member(self, node: Node, config_path: Path) -> None:
        config = tomllib.loads(await asyncio.to_thread(config_path.read_text))
        peers = config["replicas"]
        links = await self._create_links(
            node.name, node.index, [peer["internal_url"] for peer in peers]
        )
        for peer, link in zip(peers, links, strict=True):
            peer["internal_url"] = link.url
        if node.role is NodeRole.REPLICA:
            # An explicit path, so that a power loss can delete the counter.
            name = f"{config['network_id']}/{node.name}"
            node.counter_path = get_default_counter_path(name) or node.control_directory / "counter"
            config["write_counter_file"] = str(node.counter_path)
        await asyncio.to_thread(config_path.write_text, tomli_w.dumps(config))
