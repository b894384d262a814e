"""Runs a network through the `mirelay` command, with a proxy on each link between two replicas."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import psutil

from benchmarks.promise_check.disks import DiskImage
from benchmarks.promise_check.links import Link
from benchmarks.promise_check.workloads import SyntheticWorkload, Workload
from benchmarks.rolling_upgrade import NEXT_RELEASE_EDITS, create_release
from mirelay.simulation.cluster.processes import ProcessGroup

REPLICAS = [f"replica-{index}" for index in range(5)]
VALIDATORS = [f"validator-{index}" for index in range(3)]
CONTRIBUTORS = [f"contributor-{index}" for index in range(6)]
LINK_CONTRIBUTORS = CONTRIBUTORS[3:]  # They join by link, with a sponsored deposit.
SERVERS = REPLICAS + VALIDATORS
NODES = SERVERS + CONTRIBUTORS
PUBLIC_SOURCE = "clients"  # The source of each link to a public port.
PORT_COUNT = len(REPLICAS) * (2 + len(REPLICAS))

_PROXY_PORTS_FILE = "proxy-ports.json"
_PORT_PATTERN = re.compile(r"^port = (\d+)", re.MULTILINE)
_SPECIFICATION = """name = "promise-check"
training_data = "{training_path}"
secret_data = "{secret_path}"
validator_count = 3
pool_funding = 1_000_000
parameters = {{window_ms = 3000}}
replicas = [{replicas}]
"""


class Network:
    def __init__(
        self,
        directory: Path,
        group: ProcessGroup,
        workload: Workload | None = None,
        *,
        has_public_proxies: bool = False,
    ) -> None:
        self.directory = directory
        self.workload = workload or SyntheticWorkload()
        self.root = directory / "network"
        self.disks = self.list_disks() if (directory / "disks").exists() else {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.links: dict[tuple[str, str], Link] = defaultdict(Link)  # By source and target.
        self.upgraded_names: set[str] = set()  # Of nodes, and "operator" for `run_command`.
        self._group = group
        self._has_public_proxies = has_public_proxies

    def _get_environment(self, name: str) -> dict[str, str]:
        paths = [str(self.directory / "next-release")] if name in self.upgraded_names else []
        environment = {"PYTHONPATH": os.pathsep.join([*paths, *sys.path])}
        if self.root.exists():  # After `network init`, only the network has the frozen blobs.
            environment |= {"HF_HUB_OFFLINE": "1", "HF_HUB_CACHE": str(self.directory / "hub")}
            environment |= {"XDG_CACHE_HOME": str(self.directory / "cache")}
        return os.environ | environment

    async def run_command(self, *arguments: object, check: bool = True) -> tuple[int, str]:
        """Return the exit code, and the standard output or, after a failure, both streams."""
        command = [sys.executable, "-m", "mirelay", *map(str, arguments)]
        options = {"cwd": self.directory, "env": self._get_environment("operator")}
        result = await asyncio.to_thread(
            subprocess.run, command, capture_output=True, text=True, **options
        )
        output = result.stdout + (result.stderr if result.returncode else "")
        if check and result.returncode:
            raise RuntimeError(f"{arguments[:2]} exited with code {result.returncode}: {output}")
        return result.returncode, output

    async def create_vouchers(self, amount: int, voucher_count: int) -> list[str]:
        _, output = await self.run_command("network", "voucher", amount, "--count", voucher_count)
        return output.split()

    async def read_invite(self) -> str:
        return (await self.run_command("network", "invite"))[1].strip()

    def get_dataset_path(self, name: str) -> Path:
        return self.workload.get_dataset_path(self.directory, name)

    def get_node_directory(self, name: str) -> Path:
        return (self.directory if name in CONTRIBUTORS else self.root) / name

    def list_disks(self) -> dict[str, DiskImage]:
        directory = self.directory / "disks"
        return {n: DiskImage(self.get_node_directory(n), directory / f"{n}.ext4") for n in NODES}

    async def create_files(self, hosts: Sequence[str], ports: list[int]) -> None:
        """`hosts` are those of the replicas. `ports` needs `PORT_COUNT` items."""
        proxy_ports = {target: {name: ports.pop() for name in REPLICAS} for target in REPLICAS}
        (self.directory / _PROXY_PORTS_FILE).write_text(json.dumps(proxy_ports))
        self.workload.write_datasets(self.directory, CONTRIBUTORS)
        template = '{{host = "{}", port = {}, internal_port = {}}}'
        replicas = ", ".join(template.format(host, ports.pop(), ports.pop()) for host in hosts)
        path = self.directory / "network.toml"
        paths = {f"{name}_path": self.get_dataset_path(name) for name in ("training", "secret")}
        text = _SPECIFICATION.format(replicas=replicas, **paths)
        path.write_text(self.workload.specification + text)
        await self.run_command("network", "init", path)
        create_release(self.directory / "next-release", NEXT_RELEASE_EDITS)

    def get_config_path(self, name: str) -> Path:
        return self.root / name / "test-config.toml"

    async def configure_server(self, name: str) -> None:
        """Write the configuration of server `name`, and start the proxies in front of a replica."""
        text = (self.root / name / "config.toml").read_text()
        if name in VALIDATORS:
            text = "thread_count = 1\n" + text.replace("thread_count = 0", "")
        else:
            text = 'worker_count = 2\nwrite_counter_file = "write-counter"\n' + text
            proxy_ports = json.loads((self.directory / _PROXY_PORTS_FILE).read_text())
            addresses = dict(zip(REPLICAS, re.findall(r'//([^:]+):(\d+)"', text), strict=True))
            host, port = addresses.pop(name)
            for peer, (_, peer_port) in addresses.items():
                handler = partial(self.links[peer, name].relay_connection, (host, int(port)))
                await asyncio.start_server(handler, host, proxy_ports[name][peer])
                text = text.replace(f':{peer_port}"', f':{proxy_ports[peer][name]}"')
            if self._has_public_proxies:
                [public_port], port = _PORT_PATTERN.findall(text), proxy_ports[name][name]
                handler = partial(self.links[PUBLIC_SOURCE, name].relay_connection, (host, port))
                await asyncio.start_server(handler, host, int(public_port))
                text = _PORT_PATTERN.sub(f"port = {port}", text)
        self.get_config_path(name).write_text(text)
        self.sync_disk(name)

    def sync_disk(self, name: str) -> None:
        """A power loss must not undo the changes that the test itself makes."""
        if disk := self.disks.get(name):
            disk.sync_files()

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def start_node(self, name: str) -> None:
        arguments = [name.partition("-")[0], self.get_config_path(name)]
        if name in CONTRIBUTORS:
            arguments = ["contribute", self.get_dataset_path(name), "--threads", 1]
            arguments += [
                "--directory",
                self.directory / name,
                "--allow-battery",
                "--device",
                "cpu",
            ]
        command = [sys.executable, "-m", "mirelay", *map(str, arguments)]
        log_path, environment = self.get_log_path(name), self._get_environment(name)
        self.processes[name] = self._group.start_process(command, log_path, environment)

    async def stop_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        await asyncio.to_thread(process.wait)

    async def cut_power(self, name: str) -> bool:
        """Kill the node with its children. Return whether its disk dropped an unsynced write."""
        self.processes[name].send_signal(signal.SIGSTOP)  # It must not start another child.
        with contextlib.suppress(psutil.NoSuchProcess):
            for child in psutil.Process(self.processes[name].pid).children(recursive=True):
                with contextlib.suppress(psutil.NoSuchProcess):
                    child.kill()
        await self.stop_node(name)
        has_lost_write = await asyncio.to_thread(self.disks[name].drop_unsynced_writes)
        self.delete_write_counter(name)
        return has_lost_write

    def erase_disk(self, name: str) -> None:
        """Keys stay. A contributor loses only the downloaded weights."""
        is_server = name not in CONTRIBUTORS
        shutil.rmtree(self.root / name / "data" if is_server else self.directory / name / "weights")
        self.sync_disk(name)

    def delete_write_counter(self, name: str) -> None:
        """A reboot does this, because the default location is in memory."""
        (self.root / name / "write-counter").unlink(missing_ok=True)
