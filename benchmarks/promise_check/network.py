"""Runs a network through the `mirelay` command, with a proxy on each link between two replicas."""

import asyncio
import contextlib
import json
import re
import shutil
import signal
import subprocess
import sys
from collections import Counter
from functools import partial
from pathlib import Path

from mirelay.simulation.cluster.processes import ProcessGroup
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS

REPLICAS = [f"replica-{index}" for index in range(5)]
VALIDATORS = [f"validator-{index}" for index in range(3)]
CONTRIBUTORS = [f"contributor-{index}" for index in range(6)]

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
    def __init__(self, directory: Path, group: ProcessGroup) -> None:
        self.directory = directory
        self.root = directory / "network"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.blocked_links: Counter[tuple[str, str]] = Counter()
        self._group = group

    async def run_command(self, *arguments: object, check: bool = True) -> tuple[int, str]:
        """Return the exit code, and the standard output or, after a failure, both streams."""
        command = [sys.executable, "-m", "mirelay", *map(str, arguments)]
        result = await asyncio.to_thread(
            subprocess.run, command, cwd=self.directory, capture_output=True, text=True
        )
        output = result.stdout + (result.stderr if result.returncode else "")
        if check and result.returncode:
            raise RuntimeError(f"{arguments[:2]} exited with code {result.returncode}: {output}")
        return result.returncode, output

    def write_dataset(self, name: str, seed: int, example_count: int) -> Path:
        path = self.directory / f"{name}.json"
        fields = {"format_version": 1, "seed": seed, "example_count": example_count}
        fields |= {"label_concentration": None, "label_noise": 0, "feature_shift": 0}
        path.write_text(json.dumps(fields))
        return path

    async def create_files(self, addresses: list[tuple[str, int, int]]) -> None:
        """Each address is a host, a public port and an internal port."""
        self.write_dataset("training", 1, 200_000)
        self.write_dataset("secret", 2, 50_000)
        options = ", ".join(f"{key} = {value}" for key, value in TINY_TASK_OPTIONS.items())
        template = '{{host = "{}", port = {}, internal_port = {}}}'
        replicas = ", ".join(template.format(*address) for address in addresses)
        path = self.directory / "network.toml"
        path.write_text(_SPECIFICATION.format(options=options, replicas=replicas))
        await self.run_command("network", "init", path)
        replica_settings = 'worker_count = 2\nwrite_counter_file = "write-counter"\n'
        for name in REPLICAS + VALIDATORS:
            path = self.get_config_path(name)
            settings = replica_settings if name in REPLICAS else "thread_count = 1\n"
            path.write_text(settings + path.read_text().replace("thread_count = 0", ""))

    def get_config_path(self, name: str) -> Path:
        return self.root / name / "config.toml"

    async def start_proxies(self) -> None:
        for source in REPLICAS:
            text = self.get_config_path(source).read_text()
            for target, port in zip(REPLICAS, re.findall(r':(\d+)"', text), strict=True):
                if target != source:
                    handler = partial(self._relay_connection, (source, target), int(port))
                    server = await asyncio.start_server(handler, "127.0.0.1")
                    text = text.replace(f':{port}"', f':{server.sockets[0].getsockname()[1]}"')
            self.get_config_path(source).write_text(text)

    async def _relay_connection(
        self,
        link: tuple[str, str],
        port: int,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        async def copy_stream(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
            with contextlib.closing(target), contextlib.suppress(OSError):
                while data := await source.read(1 << 18):
                    while self.blocked_links[link]:  # noqa: ASYNC110
                        await asyncio.sleep(0.05)
                    target.write(data)
                    await target.drain()

        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(copy_stream(reader, peer_writer), copy_stream(peer_reader, writer))

    def start_node(self, name: str) -> None:
        arguments = [name.partition("-")[0], self.get_config_path(name)]
        if name in CONTRIBUTORS:
            path = self.directory / name
            arguments = ["contribute", f"{path}.json", "--directory", path, "--threads", 1]
            arguments += ["--allow-battery", "--device", "cpu"]
        command = [sys.executable, "-m", "mirelay", *map(str, arguments)]
        log_path = self.directory / "logs" / f"{name}.log"
        self.processes[name] = self._group.start_process(command, log_path)

    async def stop_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        await asyncio.to_thread(process.wait)

    def erase_disk(self, name: str) -> None:
        """Keys stay. A contributor loses only the downloaded weights."""
        is_server = name not in CONTRIBUTORS
        shutil.rmtree(self.root / name / "data" if is_server else self.directory / name / "weights")

    def list_exited_nodes(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is not None]
