"""Starts and stops the processes of the light clients."""

import asyncio
import math
import subprocess
import sys
from pathlib import Path

import msgspec

from mirelay.operator.local_cluster import LocalCluster
from mirelay.simulation.crashes import raise_if_crashed
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME
from mirelay.simulation.performance.light_accounts import LightProcessConfig
from mirelay.simulation.performance.settings import LightClientSettings

# A read costs its client up to 1.2 ms. This leaves half of a core idle, so that the latencies
# are the replicas' and not the generator's.
_READS_PER_PROCESS_SECOND = 400
_POLL_INTERVAL_S = 0.1
_START_TIMEOUT_S = 60.0
_MIN_ACCOUNTS_PER_SECOND = 50


class LightProcesses:
    """One process for all waiting clients, and as many for readers as their rate needs."""

    def __init__(self, cluster: LocalCluster, directory: Path, seed: int) -> None:
        self.processes: dict[str, subprocess.Popen[bytes]] = {}  # By name.
        self._cluster = cluster
        self._directory = directory
        self._seed = seed

    async def start_processes(self, settings: LightClientSettings) -> None:
        """Return when every account is registered and the load has started."""
        min_index = await self._start_process("waiting", 0, settings, min_index=0)
        reader_count = math.ceil(settings.reads_per_second / _READS_PER_PROCESS_SECOND)
        for index in range(reader_count):
            rate = settings.reads_per_second / reader_count
            share = msgspec.structs.replace(settings, reads_per_second=rate)
            await self._start_process("readers", index, share, min_index)

    def check_processes(self) -> None:
        for name, process in self.processes.items():
            raise_if_crashed(process, self._get_log_path(name))

    def stop_processes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    async def _start_process(
        self, module: str, index: int, settings: LightClientSettings, min_index: int
    ) -> int:
        name = f"{module}-{index}"
        config_path = self._directory / "light-clients" / f"{name}.json"
        ready_path = config_path.with_suffix(".ready")
        config = LightProcessConfig(
            name=name,
            seed=self._seed,
            settings=settings,
            min_index=min_index,
            network_directory=str(self._cluster.layout.directory),
            history_directory=str(self._directory / HISTORY_DIRECTORY_NAME),
            ready_path=str(ready_path),
        )
        config_path.parent.mkdir(exist_ok=True)
        config_path.write_bytes(msgspec.json.encode(config))
        command = [sys.executable, "-m", f"{__package__}.{module}", str(config_path)]
        log_path = self._get_log_path(name)
        self.processes[name] = self._cluster.process_group.start_process(command, log_path)
        account_count = settings.registered_count + settings.online_count
        timeout_s = _START_TIMEOUT_S + account_count / _MIN_ACCOUNTS_PER_SECOND
        for _ in range(math.ceil(timeout_s / _POLL_INTERVAL_S)):
            if ready_path.exists():
                return int(ready_path.read_bytes())
            self.check_processes()
            await asyncio.sleep(_POLL_INTERVAL_S)
        raise TimeoutError(f"{name} was not ready after {timeout_s:.0f} s; see {log_path}.")

    def _get_log_path(self, name: str) -> Path:
        return self._cluster.log_directory / f"{name}.log"
