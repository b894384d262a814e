"""Runs a network through the `mirelay` command, with a proxy on each link between two replicas."""

import asyncio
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

from benchmarks.promise_check.links import Link
from benchmarks.rolling_upgrade import NEXT_RELEASE_EDITS, create_release
from mirelay.simulation.cluster.processes import ProcessGroup
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS

REPLICAS = [f"replica-{index}" for index in range(5)]
VALIDATORS = [f"validator-{index}" for index in range(3)]
CONTRIBUTORS = [f"contributor-{index}" for index in range(6)]
SERVERS = REPLICAS + VALIDATORS
NODES = SERVERS + CONTRIBUTORS
PUBLIC_SOURCE = "clients"  # The source of each link to a public port.
# The weights exceed 1 MiB, from which a replica rebuilds them in a child process.
TASK_OPTIONS = {**TINY_TASK_OPTIONS, "hidden_size": 576}
PORT_COUNT = len(REPLICAS) * (2 + len(REPLICAS))

_PROXY_PORTS_FILE = "proxy-ports.json"
_PORT_PATTERN = re.compile(r"^port = (\d+)", re.MULTILINE)
_SPECIFICATION = """name = "promise-check"
task = "synthetic-images"
training_data = "training.json"
secret_data = "secret.json"
turn_seconds = 1
step_count = 24
validator_count = 3
pool_funding = 1_000_000
parameters = {{window_ms = 3000}}
task_options = {{{options}}}
replicas = [{replicas}]
"""


class Network:
    def __init__(
        self, directory: Path, group: ProcessGroup, *, has_public_proxies: bool = False
    ) -> None:
        self.directory = directory
        self.root = directory / "network"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.links: dict[tuple[str, str], Link] = defaultdict(Link)  # By source and target.
        self.upgraded_names: set[str] = set()  # Of nodes, and "operator" for `run_command`.
        self._group = group
        self._has_public_proxies = has_public_proxies

    def _get_environment(self, name: str) -> dict[str, str]:
        paths = [str(self.directory / "next-release")] if name in self.upgraded_names else []
        return os.environ | {"PYTHONPATH": os.pathsep.join([*paths, *sys.path])}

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

    def write_dataset(self, name: str, seed: int, example_count: int) -> Path:
        path = self.directory / f"{name}.json"
        fields = {"format_version": 1, "seed": seed, "example_count": example_count}
        fields |= {"label_concentration": None, "label_noise": 0, "feature_shift": 0}
        path.write_text(json.dumps(fields))
        return path

    async def create_files(self, hosts: Sequence[str], ports: list[int]) -> None:
        """`hosts` are those of the replicas. `ports` needs `PORT_COUNT` items."""
        proxy_ports = {target: {name: ports.pop() for name in REPLICAS} for target in REPLICAS}
        (self.directory / _PROXY_PORTS_FILE).write_text(json.dumps(proxy_ports))
        self.write_dataset("training", 1, 200_000)
        self.write_dataset("secret", 2, 50_000)
        for seed, name in enumerate(CONTRIBUTORS, 10):
            self.write_dataset(name, seed, 5_000_000)
        options = ", ".join(f"{key} = {value}" for key, value in TASK_OPTIONS.items())
        template = '{{host = "{}", port = {}, internal_port = {}}}'
        replicas = ", ".join(template.format(host, ports.pop(), ports.pop()) for host in hosts)
        path = self.directory / "network.toml"
        path.write_text(_SPECIFICATION.format(options=options, replicas=replicas))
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

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def start_node(self, name: str) -> None:
        arguments = [name.partition("-")[0], self.get_config_path(name)]
        if name in CONTRIBUTORS:
            path = self.directory / name
            arguments = ["contribute", f"{path}.json", "--directory", path, "--threads", 1]
            arguments += ["--allow-battery", "--device", "cpu"]
        command = [sys.executable, "-m", "mirelay", *map(str, arguments)]
        log_path, environment = self.get_log_path(name), self._get_environment(name)
        self.processes[name] = self._group.start_process(command, log_path, environment)

    async def stop_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        await asyncio.to_thread(process.wait)

    def erase_disk(self, name: str) -> None:
        """Keys stay. A contributor loses only the downloaded weights."""
        is_server = name not in CONTRIBUTORS
        shutil.rmtree(self.root / name / "data" if is_server else self.directory / name / "weights")

    def delete_write_counter(self, name: str) -> None:
        """A reboot does this, because the default location is in memory."""
        (self.root / name / "write-counter").unlink(missing_ok=True)
