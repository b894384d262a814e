"""Starts and stops the processes of the light clients."""

import asyncio
import math
import subprocess
import sys
from pathlib import Path

import msgspec

from mirelay.simulation.cluster.local import LocalCluster
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME
from mirelay.simulation.json_files import save_json
from mirelay.simulation.light_clients.accounts import LightProcessConfig
from mirelay.simulation.scenario import LIGHT_SHARE, Scenario

# A read costs its client up to 1.2 ms. This leaves most of a core idle, so that the latencies
# are the replicas' and not the generator's.
_READS_PER_PROCESS_SECOND = 250
_WAITING_CLIENTS_PER_PROCESS = 500
_MAX_WAITING_PROCESS_COUNT = 8  # Of each machine. Clients far from the front rarely poll.
_POLL_INTERVAL_S = 0.25
_START_TIMEOUT_S = 60.0


class LightProcesses:
    """Readers have their own processes, so that other clients' handshakes do not delay them."""

    def __init__(self, cluster: LocalCluster, directory: Path, scenario: Scenario) -> None:
        self.processes: dict[str, subprocess.Popen[bytes]] = {}  # By name.
        self._cluster = cluster
        self._directory = directory
        self._scenario = scenario
        self._config_directory = directory / "light-clients"

    def start_processes(self, key_seed: bytes, machine_name: str | None = None) -> None:
        """Start the share of `machine_name`, or of the harness if it is None."""
        scenario, settings = self._scenario, self._scenario.light_clients
        names: list[str | None] = [
            name for name, shares in scenario.machines.items() if LIGHT_SHARE in shares
        ] or [None]
        if settings is None or machine_name not in names:
            return
        self._config_directory.mkdir()
        config = LightProcessConfig(
            name="",
            index=0,
            seed=scenario.seed,
            turn_seconds=scenario.turn_seconds,
            settings=settings,
            key_seed=key_seed,
            waiting_process_count=min(
                math.ceil(settings.online_count / _WAITING_CLIENTS_PER_PROCESS),
                _MAX_WAITING_PROCESS_COUNT * len(names),
            ),
            reader_process_count=math.ceil(settings.reads_per_second / _READS_PER_PROCESS_SECOND),
            network_directory=str(self._cluster.layout.directory),
            history_directory=str(self._directory / HISTORY_DIRECTORY_NAME),
            ready_path="",
        )
        counts = {"waiting": config.waiting_process_count, "readers": config.reader_process_count}
        for module, count in counts.items():
            for index in range(names.index(machine_name), count, len(names)):
                self._start_process(module, index, config)

    async def wait_until_ready(self) -> None:
        for _ in range(math.ceil(_START_TIMEOUT_S / _POLL_INTERVAL_S)):
            if all(self._get_ready_path(name).exists() for name in self.processes):
                return
            self.check_processes()
            await asyncio.sleep(_POLL_INTERVAL_S)
        raise TimeoutError(f"The light clients were not ready after {_START_TIMEOUT_S:.0f} s.")

    def check_processes(self) -> None:
        for name, process in self.processes.items():
            self._cluster.raise_if_crashed(name, process)

    def stop_processes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def _start_process(self, module: str, index: int, template: LightProcessConfig) -> None:
        name = f"{module}-{index}"
        ready_path = str(self._get_ready_path(name))
        config = msgspec.structs.replace(template, name=name, index=index, ready_path=ready_path)
        config_path = self._config_directory / f"{name}.json"
        save_json(config_path, config)
        command = [sys.executable, "-m", f"{__package__}.{module}", str(config_path)]
        self.processes[name] = self._cluster.start_process(name, command)

    def _get_ready_path(self, name: str) -> Path:
        return self._config_directory / f"{name}.ready"
