"""Samples the memory and CPU time of a run's processes, and the load of the machine."""

import asyncio
import contextlib
import os
import subprocess
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NoReturn

import msgspec
import psutil

_SAMPLE_INTERVAL_S = 0.25

RoleProcesses = Iterable[tuple[str, subprocess.Popen[bytes]]]


class ResourceSummary(msgspec.Struct, frozen=True, kw_only=True):
    peak_memory_bytes: dict[str, int]  # By role: the resident size of its largest process.
    cpu_s: dict[str, float]  # By role: the sum over its processes, with their start-up.
    core_count: int
    mean_load_average: float  # Of the whole machine, which other programs may share.


class ResourceMonitor:
    def __init__(self, list_processes: Callable[[], RoleProcesses]) -> None:
        self._list_processes = list_processes
        self._peak_memory_bytes: dict[str, int] = {}
        self._cpu_s: dict[tuple[str, int], float] = {}  # By role and process id.
        self._load_averages = [psutil.getloadavg()[0]]

    async def run(self) -> NoReturn:
        while True:
            self._sample_processes()
            await asyncio.sleep(_SAMPLE_INTERVAL_S)

    def _sample_processes(self) -> None:
        self._load_averages.append(psutil.getloadavg()[0])
        for role, child in self._list_processes():
            # The id of a process that has been reaped may belong to another one.
            if child.returncode is None:
                with contextlib.suppress(psutil.NoSuchProcess):
                    self._sample_process(role, psutil.Process(child.pid))

    def summarize_resources(self) -> ResourceSummary:
        cpu_s: dict[str, float] = defaultdict(float)
        for (role, _), seconds in self._cpu_s.items():
            cpu_s[role] += seconds
        return ResourceSummary(
            peak_memory_bytes=self._peak_memory_bytes,
            cpu_s=dict(cpu_s),
            core_count=os.cpu_count() or 1,
            mean_load_average=sum(self._load_averages) / len(self._load_averages),
        )

    def _sample_process(self, role: str, process: psutil.Process) -> None:
        memory_bytes, times = process.memory_info().rss, process.cpu_times()
        self._peak_memory_bytes[role] = max(memory_bytes, self._peak_memory_bytes.get(role, 0))
        self._cpu_s[role, process.pid] = times.user + times.system
