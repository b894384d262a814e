"""Runs a scenario, and compares rate, memory, joining and restarts between intervals of versions.

Usage: `python -m benchmarks.long_chain SCENARIO [--data TEXT] [--directory DIRECTORY]`.
"""

import bisect
import itertools
import re
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import click
import tomli_w

from mirelay.protocol.config_files import load_config
from mirelay.simulation import history as records
from mirelay.simulation.data.split import split_dataset
from mirelay.simulation.performance.resources import compute_cpu_duration_s
from mirelay.simulation.performance.throughput import list_version_times
from mirelay.simulation.progress import replay_progress
from mirelay.simulation.scenario import HONEST, Scenario
from mirelay.tasks.registry import load_task
from mirelay.tasks.text.dataset import TextDataset

ROLES = ("replica", "validator", HONEST)
_READY_LINE = re.compile(r"^(\S+ \S+) .*: (?:Role follower|Role leader|Ready for jobs)", re.M)

Sample = tuple[str, float, float]  # A row's name, a monotonic time and a value.


def write_split(scenario_path: Path, text_path: Path, directory: Path) -> Path:
    """Give each collection a file. Otherwise every process would load the whole text."""
    scenario = load_config(scenario_path, Scenario)
    text = load_task(scenario.task.name, scenario.task.options).load_dataset(text_path)
    split = split_dataset(text, scenario.dataset, scenario.seed)
    sets = {name: getattr(split, name) for name in ("test", "secret", "training")}
    sets |= {f"collections/{index}": item for index, item in enumerate(split.collections)}
    (directory / "collections").mkdir(parents=True)
    for name, indices in (sets | {"cheaters": split.cheater}).items():
        subset = TextDataset(text.get_byte_sequences(indices), text.get_sources(indices))
        subset.write_pack(directory / f"{name}.pack")
    table = tomllib.loads(scenario_path.read_text())
    table["dataset"] |= {"is_split": True, "path": str(directory.absolute())}
    (path := directory / "scenario.toml").write_text(tomli_w.dumps(table))
    return path


def iterate_memory_samples(history: records.History) -> Iterator[Sample]:
    for record in history.select_records(records.ResourcesSampled):
        for name, memory_bytes in record.memory_bytes.items():
            if name.startswith(ROLES):
                yield f"{name}, MB", record.time_s, memory_bytes / 1e6


def iterate_joining_samples(history: records.History) -> Iterator[Sample]:
    """From a new honest account's first request to the first poll that shows it a turn."""
    start_times_s, joined_ids = {}, set()
    for item in history.select_records(records.Exchange):
        if item.client_id.startswith(HONEST) and item.client_id not in joined_ids:
            start_s = start_times_s.setdefault(item.client_id, item.sent_s)
            if item.path == "/v1/presence" and (item.response or {}).get("turn"):
                joined_ids.add(item.client_id)
                yield "Joining, s", start_s, item.received_s - start_s


def iterate_restart_samples(history: records.History, directory: Path) -> Iterator[Sample]:
    """From the end of a kill to the log's next line of readiness. It needs the run's boot."""
    offset_s = time.time() - time.monotonic()
    for fault in history.select_records(records.FaultInjected):
        for name in fault.node_names if fault.kind == "kill" else ():
            log = (directory / records.LOG_DIRECTORY_NAME / f"{name}.log").read_text()
            times_s = (
                datetime.fromisoformat(text).timestamp() for text in _READY_LINE.findall(log)
            )
            delays_s = (time_s - offset_s - fault.end_s for time_s in times_s)
            if delay_s := next((item for item in delays_s if item > 0), None):
                yield f"Restart of a {name.partition('-')[0]}, s", fault.end_s, delay_s


def print_table(directory: Path, interval_length: int) -> None:
    """Samples are reduced to their median. An incomplete last interval is omitted."""
    history = records.History.load(directory / records.HISTORY_DIRECTORY_NAME)
    bounds_s = list(list_version_times(replay_progress(history)).values())[::interval_length]
    intervals_s = list(itertools.pairwise(bounds_s))
    faults = [item for item in history.select_records(records.FaultInjected) if item.has_fired]
    rows = {
        "Versions a second": [interval_length / (end - start) for start, end in intervals_s],
        "Faults": [sum(a <= item.start_s < b for item in faults) for a, b in intervals_s],
    }
    for role in ROLES:
        totals_s = [compute_cpu_duration_s(history, role, time_s) for time_s in bounds_s]
        costs_s = [(start - end) / interval_length for start, end in itertools.pairwise(totals_s)]
        rows[f"CPU s a version, {role}"] = costs_s
    groups = defaultdict(lambda: defaultdict(list))
    for name, time_s, value in itertools.chain(
        iterate_joining_samples(history),
        iterate_restart_samples(history, directory),
        sorted(iterate_memory_samples(history)),
    ):
        groups[name][bisect.bisect(bounds_s, time_s) - 1].append(value)
    indices = range(len(intervals_s))
    for name, group in groups.items():
        rows[name] = [statistics.median(group[index] or [float("nan")]) for index in indices]
    print("| Up to version |", " | ".join(str((i + 1) * interval_length) for i in indices), "|")
    print("|---" * (len(intervals_s) + 1) + "|")
    for name, values in rows.items():
        print("|", " | ".join([name, *(f"{value:.3g}" for value in values)]), "|")


@click.command(help=__doc__)
@click.argument("scenario_path", type=click.Path(exists=True, path_type=Path))
@click.option("--data", type=click.Path(exists=True, path_type=Path), help="For `next-byte`.")
@click.option("--directory", type=click.Path(path_type=Path), help="Keep the run's files here.")
@click.option("--interval-length", type=click.IntRange(1), default=1000, help="In versions.")
def main(
    scenario_path: Path, data: Path | None, directory: Path | None, interval_length: int
) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = directory or Path(name, "run")
        if data:
            scenario_path = write_split(scenario_path, data, Path(name, "split"))
        command = [sys.executable, "-m", "mirelay", "simulate", str(scenario_path)]
        subprocess.run([*command, "--directory", str(directory)], check=True)
        print_table(directory, interval_length)


if __name__ == "__main__":
    main()
