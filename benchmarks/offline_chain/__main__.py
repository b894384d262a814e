"""Runs JOBS, which has one JSON object per line, and prints one result for each."""

import json
import tempfile
import time
from pathlib import Path

import click
import msgspec

from benchmarks.offline_chain.jobs import OperatorJob, PooledJob, RelayJob
from benchmarks.offline_chain.pooled import train_pooled
from benchmarks.offline_chain.relay import run_relay
from benchmarks.offline_chain.scoring import measure_backdoor_rate, score_weights
from benchmarks.offline_chain.workload import Workload
from mirelay.cli.simulation import load_scenario
from mirelay.simulation.preparation import import_scenario_model
from mirelay.tasks.compute.heap import retain_freed_memory
from mirelay.tasks.pretrained.export import export_model
from mirelay.weights.snapshot import save_weights

_EXISTING_PATH = click.Path(exists=True, path_type=Path)


def run_job(workload, line, model_directory):
    job = msgspec.json.decode(line, type=RelayJob | PooledJob | OperatorJob)
    start_s, details = time.process_time(), {}
    if isinstance(job, RelayJob):
        weights, details = run_relay(workload, job, model_directory)
        if "photo-backdoor" in job.cheaters:
            details["backdoor_rate"] = measure_backdoor_rate(workload, weights)
    else:
        weights = train_pooled(workload, job)
    if job.export_directory:
        export_weights(workload.runner.task, weights, Path(job.export_directory))
    result = {"workload": workload.name, "job": json.loads(line)} | score_weights(workload, weights)
    return result | {"cpu_s": time.process_time() - start_s} | details


def export_weights(task, weights, directory):
    with tempfile.TemporaryDirectory() as name:
        save_weights(weights, path := Path(name, "weights.safetensors"))
        export_model(task, path, directory, directory)


@click.command(help=__doc__)
@click.argument("scenario_path", type=_EXISTING_PATH)
@click.argument("jobs", type=click.File(), default="-")
@click.option("--data", type=_EXISTING_PATH, required=True)
@click.option("--checkpoint", type=_EXISTING_PATH)
@click.option("--split-seed", type=int, default=0)
@click.option("--precision", type=click.Choice(["bfloat16", "float32"]), default="bfloat16")
@click.option("--prefix-cache", type=Path, help="A file in which runs share frozen activations.")
@click.option("--model-directory", type=Path, help="Stores version 0 of each seed and recipe.")
def run_jobs(
    scenario_path, jobs, data, checkpoint, split_seed, precision, prefix_cache, model_directory
):
    scenario = load_scenario(scenario_path, data, checkpoint, split_seed, None, None)
    with tempfile.TemporaryDirectory() as name:
        scenario = import_scenario_model(scenario, directory := Path(name))
        label = f"{scenario_path.stem}-{data.name}"
        workload = Workload(label, scenario, directory, precision, prefix_cache)
        for line in filter(str.strip, jobs):
            click.echo(json.dumps(run_job(workload, line, model_directory or directory)))


if __name__ == "__main__":
    retain_freed_memory()
    run_jobs()
