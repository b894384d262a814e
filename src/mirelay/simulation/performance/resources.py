"""Samples the memory and CPU time of a run's processes, and the load of the machine."""

import asyncio
import contextlib
import os
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import NoReturn

import msgspec
import numpy as np
import psutil

from mirelay.protocol.network import Role
from mirelay.simulation.cluster.local import LocalCluster
from mirelay.simulation.history import History, HistoryWriter, ResourcesSampled, StorageMeasured
from mirelay.simulation.performance.process_states import StateSampler

_SAMPLE_INTERVAL_S = 0.25
_SAMPLES_PER_RECORD = 4
_STORAGE_INTERVAL_S = 5.0
_MAX_STORAGE_TIME_SHARE = 0.05


class ResourceSummary(msgspec.Struct, frozen=True, kw_only=True):
    """`core_count` and `mean_load_average` are sums over the machines."""

    peak_memory_bytes: dict[str, int]  # By role: the resident size of its largest process.
    cpu_s: dict[str, float]  # By role: the sum over its processes, with their start-up.
    core_count: int
    mean_load_average: float  # Other programs may share a machine.
    max_proxy_lag_s: float  # Of the event loops that carry the shaped links.


def summarize_resources(history: History) -> ResourceSummary:
    samples = history.select_records(ResourcesSampled)
    latest: Collection[ResourcesSampled] = {item.machine_name: item for item in samples}.values()
    peak_memory_bytes: dict[str, int] = {}
    cpu_s: dict[str, float] = defaultdict(float)
    for sample in latest:
        for role, memory_bytes in sample.peak_memory_bytes.items():
            peak_memory_bytes[role] = max(memory_bytes, peak_memory_bytes.get(role, 0))
            cpu_s[role] += sample.cpu_duration_s[role]
    return ResourceSummary(
        peak_memory_bytes=peak_memory_bytes,
        cpu_s=dict(cpu_s),
        core_count=sum(sample.core_count for sample in latest),
        mean_load_average=sum(sample.mean_load_average for sample in latest),
        max_proxy_lag_s=max((sample.max_lag_duration_s for sample in samples), default=0.0),
    )


def compute_cpu_duration_s(history: History, role: str, start_s: float) -> float:
    """Return the CPU time that the processes of `role` used after `start_s`, on all machines."""
    series: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for sample in history.select_records(ResourcesSampled):
        series[sample.machine_name].append((sample.time_s, sample.cpu_duration_s.get(role, 0.0)))
    return sum(
        points[-1][1] - float(np.interp(start_s, *np.transpose(points)[:2]))
        for points in series.values()
    )


def count_available_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


async def monitor_storage(cluster: LocalCluster, history: HistoryWriter) -> NoReturn:
    """Record the size of each replica that runs on this machine."""
    while True:
        start_s = time.monotonic()
        for index in [index for role, index in cluster.processes if role is Role.REPLICA]:
            directory = cluster.layout.get_data_directory(Role.REPLICA, index)
            with contextlib.suppress(FileNotFoundError):  # The replica has deleted a listed file.
                byte_count = await asyncio.to_thread(_measure_directory, directory)
                history.write_record(StorageMeasured(index, time.monotonic(), byte_count))
        duration_s = time.monotonic() - start_s  # It grows with the number of blobs.
        await asyncio.sleep(max(_STORAGE_INTERVAL_S, duration_s / _MAX_STORAGE_TIME_SHARE))


def _measure_directory(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*"))


class ResourceMonitor:
    """The role of a process is its name up to the first hyphen."""

    def __init__(
        self,
        machine_name: str,
        processes: Mapping[str, subprocess.Popen[bytes]],
        history: HistoryWriter,
    ) -> None:
        self._machine_name = machine_name
        self._processes = processes  # By name. Its owner adds processes during the run.
        self._history = history
        self._memory_bytes: dict[str, int] = {}  # By process name.
        self._peak_memory_bytes: dict[str, int] = {}
        self._cpu_s: dict[tuple[str, int], float] = {}  # By role and process id.
        self._load_averages: list[float] = []
        self._max_lag_s = 0.0
        self._state_sampler = StateSampler()

    async def run(self) -> NoReturn:
        try:
            while True:
                self._sample_processes()
                if len(self._load_averages) % _SAMPLES_PER_RECORD == 0:
                    process_ids = {name: self._processes[name].pid for name in self._memory_bytes}
                    sample_states = self._state_sampler.sample_states
                    self._record_totals(await asyncio.to_thread(sample_states, process_ids))
                due_s = time.monotonic() + _SAMPLE_INTERVAL_S
                await asyncio.sleep(_SAMPLE_INTERVAL_S)
                self._max_lag_s = max(self._max_lag_s, time.monotonic() - due_s)
        finally:
            self._record_totals({})

    def _sample_processes(self) -> None:
        self._load_averages.append(psutil.getloadavg()[0])
        self._memory_bytes.clear()
        for name, child in self._processes.items():
            # The id of a process that has been reaped may belong to another one.
            if child.returncode is None:
                # On macOS, a process that is exiting can give AccessDenied.
                with contextlib.suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                    self._sample_process(name, psutil.Process(child.pid))

    def _sample_process(self, name: str, process: psutil.Process) -> None:
        role = name.partition("-")[0]
        memory_bytes, times = process.memory_info().rss, process.cpu_times()
        self._memory_bytes[name] = memory_bytes
        self._peak_memory_bytes[role] = max(memory_bytes, self._peak_memory_bytes.get(role, 0))
        self._cpu_s[role, process.pid] = times.user + times.system

    def _record_totals(self, states: dict[str, str]) -> None:
        cpu_s: dict[str, float] = defaultdict(float)
        for (role, _), seconds in self._cpu_s.items():
            cpu_s[role] += seconds
        self._history.write_record(
            ResourcesSampled(
                machine_name=self._machine_name,
                time_s=time.monotonic(),
                peak_memory_bytes=self._peak_memory_bytes,
                cpu_duration_s=cpu_s,
                core_count=count_available_cores(),
                mean_load_average=sum(self._load_averages) / len(self._load_averages),
                memory_bytes=self._memory_bytes,
                max_lag_duration_s=self._max_lag_s,
                states=states,
            )
        )
        self._max_lag_s = 0.0
