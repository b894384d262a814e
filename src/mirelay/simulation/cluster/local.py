"""Runs the replicas and validators of one network as child processes on this machine."""

import asyncio
import math
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Self

from mirelay.client.network_client import NetworkClient
from mirelay.operator import members
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.operator.monitoring.health import fetch_replica_health, find_common_leader
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.processes import ProcessGroup, reserve_ports
from mirelay.tasks.compute.thread_environment import create_thread_environment

START_TIMEOUT_S = 90.0
_POLL_INTERVAL_S = 0.05
_SIGNAL_EXIT_CODE_BASE = 128
_LOG_TAIL_LENGTH = 2000
# The processes share the cores of one machine.
_ENVIRONMENT = create_thread_environment(1)


@contextmanager
def reserve_replicas(replica_count: int) -> Iterator[tuple[ReplicaSpecification, ...]]:
    """Yield loopback addresses whose ports stay reserved until the block ends."""
    with reserve_ports(2 * replica_count) as ports:
        yield tuple(
            ReplicaSpecification(port=port, internal_port=internal_port)
            for port, internal_port in zip(ports[::2], ports[1::2], strict=True)
        )


class LocalCluster:
    """A context manager. No child outlives it or this process, even after SIGKILL."""

    def __init__(self, layout: NetworkLayout, log_directory: Path | None = None) -> None:
        self.layout = layout
        self.invite = layout.load_invite()
        self.log_directory = log_directory or layout.directory / "logs"
        # The newest process of each node that was started and not ended with `kill_node`.
        self.processes: dict[tuple[Role, int], subprocess.Popen[bytes]] = {}
        self.named_processes: dict[str, subprocess.Popen[bytes]] = {}  # The newest of each name.
        self.process_group = ProcessGroup()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.process_group.close()

    def get_command(self, role: Role, index: int) -> list[str]:
        config_path = self.layout.get_config_path(role, index)
        return [sys.executable, "-m", "mirelay", role.value, str(config_path)]

    def get_log_path(self, role: Role, index: int) -> Path:
        return self._get_process_log_path(f"{role}-{index}")

    def start_process(
        self, name: str, command: Sequence[str], environment: Mapping[str, str] | None = None
    ) -> subprocess.Popen[bytes]:
        """Start a child that ends with the cluster, and whose log is named `name`."""
        log_path = self._get_process_log_path(name)
        self.named_processes[name] = self.process_group.start_process(
            command, log_path, environment
        )
        return self.named_processes[name]

    def raise_if_crashed(self, name: str) -> None:
        """An exit by signal is a fault that the run must tolerate, so it does not raise."""
        process = self.named_processes.get(name)
        if process and 0 < (process.poll() or 0) < _SIGNAL_EXIT_CODE_BASE:
            raise _create_exit_error(name, process, self._get_process_log_path(name))

    def start_node(
        self,
        role: Role,
        index: int,
        arguments: Iterable[str] = (),
        environment: Mapping[str, str] | None = None,
    ) -> subprocess.Popen[bytes]:
        command = [*self.get_command(role, index), *arguments]
        return self.start_command(role, index, command, environment)

    def start_command(
        self,
        role: Role,
        index: int,
        command: Sequence[str],
        environment: Mapping[str, str] | None = None,
    ) -> subprocess.Popen[bytes]:
        """Start a node with `command`, which may wrap the result of `get_command`."""
        if (previous := self.processes.get((role, index))) and previous.poll() is None:
            raise RuntimeError(f"{role} {index} is already running as process {previous.pid}")
        environment = {**_ENVIRONMENT, **(environment or {})}
        process = self.start_process(f"{role}-{index}", command, environment)
        self.processes[role, index] = process
        return process

    def start_nodes(self, role: Role) -> None:
        for index in range(self.layout.count_nodes(role)):
            self.start_node(role, index)

    async def add_replica(self, address: ReplicaSpecification) -> int:
        """Add a replica to the running network, start it, and return its id once it votes."""
        operator = Operator.load(self.layout.directory)
        index = (await members.add_replica(operator, address)).member.index
        self.start_node(Role.REPLICA, index)
        await self.wait_until_voter(index)
        return index

    async def wait_until_voter(self, index: int, timeout_s: float = math.inf) -> None:
        """Wait for the promotion of replica `index`, and update `invite`."""
        operator = Operator.load(self.layout.directory)
        async with asyncio.timeout(timeout_s), operator.create_client(timeout_s=math.inf) as client:
            while index not in client.replica_ids:
                self.raise_if_crashed(f"{Role.REPLICA}-{index}")
                await asyncio.sleep(_POLL_INTERVAL_S)
                await client.get_network()
        self.invite = operator.invite

    async def add_validator(self, secret_data: Path) -> int:
        """Add a validator to the running network, start it, and return its index."""
        operator = Operator.load(self.layout.directory)
        index = (await members.add_validator(operator, secret_data)).member.index
        self.start_node(Role.VALIDATOR, index)
        return index

    async def remove_node(self, role: Role, index: int) -> None:
        """Remove a member from the running network, end its process, and update `invite`."""
        operator = Operator.load(self.layout.directory)
        # It exits with an error once it is refused, which is no crash.
        process = self.processes.pop((role, index), None)
        self.named_processes.pop(f"{role}-{index}", None)
        await members.remove_member(operator, role, index)
        if process is not None:
            process.kill()
            process.wait()
        self.invite = operator.invite

    def kill_node(self, role: Role, index: int) -> None:
        """Send SIGKILL, and return once the process has released its ports and locks."""
        process = self.processes.pop((role, index))
        process.kill()
        process.wait()

    async def wait_until_serving(self, timeout_s: float = START_TIMEOUT_S) -> int:
        """Wait until every started replica serves and follows one leader, and return its id.

        Raises `ChildProcessError`, with the end of the log, if a started process has exited.
        """
        replica_ids = [index for role, index in self.processes if role is Role.REPLICA]
        deadline = time.monotonic() + timeout_s
        async with NetworkClient(self.invite) as client:
            while True:
                self.check_processes()
                replicas = await fetch_replica_health(client, replica_ids)
                if (leader_id := find_common_leader(replicas)) is not None:
                    return leader_id
                if time.monotonic() > deadline:
                    raise TimeoutError(
                        f"The replicas are not serving after timeout_s={timeout_s}: {replicas}. "
                        f"Their logs are in {self.log_directory}."
                    )
                await asyncio.sleep(_POLL_INTERVAL_S)

    def check_processes(self) -> None:
        for (role, index), process in self.processes.items():
            if process.poll() is not None:
                raise _create_exit_error(f"{role} {index}", process, self.get_log_path(role, index))

    def _get_process_log_path(self, name: str) -> Path:
        return self.log_directory / f"{name}.log"


def _create_exit_error(
    name: str, process: subprocess.Popen[bytes], log_path: Path
) -> ChildProcessError:
    log = log_path.read_text(errors="replace")[-_LOG_TAIL_LENGTH:]
    return ChildProcessError(f"{name} exited with code {process.returncode}:\n{log}")
