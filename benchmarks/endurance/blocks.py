"""The rate, memory and disk of each block of versions."""

import asyncio
import contextlib
import itertools
import statistics
import time
from collections import Counter, defaultdict

import click
import numpy as np
import psutil

from mirelay.replica.disk.data_directory import DataDirectory

SAMPLES_PER_BLOCK = 10
RATE_WINDOW_S = 3.0
MAX_RATE_LOSS, MAX_GROWTH = 0.10, 0.25


class BlockTable:
    """Memory and disk are the medians of a block's samples. The baseline is the second block."""

    def __init__(self, testbed, processes, block_length):
        self.version = 0
        self._testbed, self._processes, self._block_length = testbed, processes, block_length
        self._rows = []
        self._cpu_times_s = {}  # By name and process id.

    async def record_blocks(self, client, version_count):
        for end_version in range(self._block_length, version_count + 1, self._block_length):
            samples, points = defaultdict(list), [(time.monotonic(), self.version)]
            start_cpu_times_s = self._measure_cpu_times()
            for version in np.linspace(self.version, end_version, SAMPLES_PER_BLOCK + 1)[1:]:
                while self.version < version:
                    await asyncio.sleep(0.2)
                    if (head := await client.get_head()).version > self.version:
                        self.version = head.version
                        points.append((time.monotonic(), head.version))
                self._measure_cpu_times()
                for name, value in await self._measure_nodes():
                    samples[name].append(value)
            row = _summarize_rate(points)
            row |= {name: statistics.median(values) for name, values in sorted(samples.items())}
            for name, cpu_s in sorted((self._measure_cpu_times() - start_cpu_times_s).items()):
                row[f"CPU of {name}, ms a version"] = 1000 * cpu_s / self._block_length
            self._rows.append(row)
            values = "; ".join(f"{name} {value:.1f}" for name, value in row.items())
            click.echo(f"Version {end_version}: {values}", err=True)

    def print_table(self):
        ends = [str((index + 1) * self._block_length) for index in range(len(self._rows))]
        click.echo(f"| Up to version | {' | '.join(ends)} | Change since {ends[1]} |")
        click.echo("|---" * (len(ends) + 2) + "|")
        for name in self._rows[-1]:
            values = [row.get(name, float("nan")) for row in self._rows]
            change = values[-1] / values[1] - 1 if values[1] else float("nan")
            is_missed = (name.startswith("Versions") and change < -MAX_RATE_LOSS) or (
                name.startswith(("Memory", "Disk")) and change > MAX_GROWTH
            )
            cells = " | ".join(f"{value:.1f}" for value in values)
            click.echo(
                f"| {name} | {cells} | {change:+.0%}{', goal missed' if is_missed else ''} |"
            )

    def _measure_cpu_times(self):
        """A killed process loses its time since the previous sample."""
        pids = {name: item.pid for name, item in self._processes.items() if "store" not in name}
        for name, pid in ({"harness": None} | pids).items():
            with contextlib.suppress(psutil.NoSuchProcess):
                self._cpu_times_s[name, pid] = sum(psutil.Process(pid).cpu_times()[:2])
        totals_s = Counter()
        for (name, _), cpu_s in self._cpu_times_s.items():
            totals_s[name] += cpu_s
        return totals_s

    async def _measure_nodes(self):
        samples = [
            (
                "Memory of archiver, MB",
                psutil.Process(self._processes["archiver"].pid).memory_info().rss / 1e6,
            )
        ]
        for node in filter(lambda node: node.is_recovered, self._testbed.replicas):
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(node.process.pid)
                sizes = [item.memory_info().rss for item in (process, *process.children())]
                samples.append((f"Memory of {node.name}, MB", sum(sizes) / 1e6))
            sizes_mb = await _measure_directory(node.data_directory)
            log_name = DataDirectory(node.data_directory).log_path.name
            log_mb = sum(size for name, size in sizes_mb.items() if name.startswith(log_name))
            other_mb = sizes_mb.total() - log_mb
            samples.append((f"Disk of {node.name} without the log, MB", other_mb))
            other_mb -= sizes_mb[DataDirectory(node.data_directory).state_snapshot_path.name]
            samples.append((f"Disk without log and state of {node.name}, MB", other_mb))
            if node.index == 0:
                samples.append(("Log of replica-0, MB", log_mb))
                samples += [
                    (f"Directory {name} of replica-0, MB", size)
                    for name, size in sizes_mb.items()
                    if (node.data_directory / name).is_dir()
                ]
        return samples


async def _measure_directory(directory):
    """A child process lists the files, because this one runs the proxies."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_shell(
        "du -sk *", cwd=directory, stdout=pipe, stderr=asyncio.subprocess.DEVNULL
    )
    lines = (await process.communicate())[0].decode().splitlines()
    return Counter({name: int(size) * 1024 / 1e6 for size, name in map(str.split, lines)})


def _summarize_rate(points):
    """The median over windows leaves out the faults, which differ between the blocks."""
    times_s, versions = zip(*points, strict=True)
    duration_s = times_s[-1] - times_s[0]
    bounds_s = np.linspace(times_s[0], times_s[-1], int(duration_s / RATE_WINDOW_S) + 2)
    rates = np.diff(np.interp(bounds_s, times_s, versions)) / np.diff(bounds_s)
    return {
        "Versions a second": (versions[-1] - versions[0]) / duration_s,
        "Versions a second, median window": np.median(rates),
        "Longest gap, s": max(end - start for start, end in itertools.pairwise(times_s)),
    }
