"""Runs the same chains with this interpreter and with a release's, and prints one table.

It needs espeak-ng. OUTPUT_DIRECTORY keeps the data and the release's results for the next run,
which must have the same probes.
"""

import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import click

from benchmarks.release_verdicts.table import format_tables, load_results
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES

_DIRECTORY = Path(__file__).parent
_EXISTING_PATH = click.Path(exists=True, path_type=Path)
_CHEATERS = "flipped-labels", "small-sign-flip", "obfuscated-averaging", "sign-flip", "noise"


class Workload(NamedTuple):
    seed_count: int
    turn_count: int
    """Of honest contributors, in each chain."""
    probe_count: int
    """Of each strategy, for each seed."""


WORKLOADS = {  # The slowest start first.
    "speech": Workload(2, 40, 1),
    "photos": Workload(2, 48, 1),
    "chat": Workload(2, 48, 1),
    "many-classes": Workload(2, 120, 2),
    "mlp": Workload(4, 220, 4),
}


def run_python(python, arguments, **options):
    """With one thread, results do not depend on the number of cores."""
    environment = os.environ | {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"}
    if python != sys.executable:  # The release must import its own package.
        environment.pop("PYTHONPATH", None)
    command = [python, "-m", *map(str, arguments)]
    subprocess.run(command, check=True, cwd=_DIRECTORY.parents[1], env=environment, **options)


def prepare_data(name, seed, source, output_directory):
    """Return the data options of `benchmarks.offline_chain`."""
    if name not in ("photos", "chat", "speech"):
        return ["--data", source]
    if not (directory := output_directory / f"data/{name}-{seed}").exists():
        shutil.rmtree(partial := directory.with_suffix(".partial"), ignore_errors=True)
        arguments = name, WORKLOADS[name].turn_count, seed, source, partial
        run_python(sys.executable, ["benchmarks.release_verdicts.data", *arguments])
        partial.rename(directory)
    options = [] if name == "photos" else ["--checkpoint", directory / "model"]
    return ["--data", directory / "data", *options]


def run_chains(python, name, seed, data_options, path, turn_count, probe_names):
    """Run one chain with probes, and one in which cheaters take every tenth turn."""
    common = {"mode": "relay", "seed": seed, "turn_count": turn_count, "is_observed": True}
    common["skips_inapplicable_strategies"] = True
    interval = turn_count // (WORKLOADS[name].probe_count + 1) + 1
    probes = {"probes": probe_names, "probe_interval": interval}
    lines = "\n".join(json.dumps(common | item) for item in (probes, {"cheaters": _CHEATERS}))
    arguments = ["benchmarks.offline_chain", _DIRECTORY / f"{name}.toml", *data_options]
    arguments += ["--split-seed", seed, "--precision", "float32"]
    path.parent.mkdir(parents=True, exist_ok=True)
    with (partial := path.with_suffix(".partial")).open("w") as file:
        run_python(python, arguments, input=lines.encode(), stdout=file)
    partial.rename(path)


@click.command(help=__doc__)
@click.argument("release_python", type=_EXISTING_PATH)
@click.argument("output_directory", type=Path)
@click.option("--photos", type=_EXISTING_PATH, help="A directory for each class of CIFAR-10.")
@click.option("--fashion-mnist", type=_EXISTING_PATH, help="The directory of its idx files.")
@click.option("--workload", "names", type=click.Choice(WORKLOADS), multiple=True)
@click.option("--first-seed", type=int, default=4501)
@click.option("--seed-count", type=click.IntRange(1), help="Of every workload.")
@click.option("--probe", "probe_names", multiple=True, default=[*BUILT_IN_STRATEGIES])
@click.option("--turn-count", type=click.IntRange(2), help="Shortens each chain.")
def compare_releases(
    release_python,
    output_directory,
    photos,
    fashion_mnist,
    names,
    first_seed,
    seed_count,
    probe_names,
    turn_count,
):
    output_directory, names = output_directory.absolute(), names or WORKLOADS
    sources = {"photos": photos, "mlp": fashion_mnist, "many-classes": fashion_mnist}
    if missing := [name for name in names if name in sources and sources[name] is None]:
        raise click.UsageError(f"The workloads {missing} need --photos or --fashion-mnist.")
    runs = [
        (name, first_seed + i)
        for name in names
        for i in range(seed_count or WORKLOADS[name].seed_count)
    ]
    pythons = {"release": release_python.absolute(), "current": sys.executable}
    paths = {label: [] for label in pythons}
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        options = [
            pool.submit(
                prepare_data, name, seed, sources.get(name, Path()).absolute(), output_directory
            )
            for name, seed in runs
        ]
        futures = []
        for (name, seed), data_options in zip(runs, options, strict=True):
            count = min(turn_count or sys.maxsize, WORKLOADS[name].turn_count)
            for label, python in pythons.items():
                path = output_directory / label / f"{name}-{seed}-{count}.jsonl"
                paths[label].append((name, path))
                if label == "current" or not path.exists():
                    arguments = python, name, seed, data_options.result(), path, count, probe_names
                    futures.append(pool.submit(run_chains, *arguments))
        for future in futures:
            future.result()
    click.echo(format_tables(*map(load_results, paths.values())))


if __name__ == "__main__":
    compare_releases()
