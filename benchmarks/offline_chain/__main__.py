"""Runs the jobs on standard input, one JSON object per line, and prints one result for each."""

import json
import sys
import time
from pathlib import Path

import click
import msgspec
import numpy as np

from benchmarks.offline_chain.jobs import OperatorJob, PooledJob, RelayJob
from benchmarks.offline_chain.pooled import train_pooled
from benchmarks.offline_chain.relay import run_relay
from benchmarks.offline_chain.scoring import score_weights
from benchmarks.offline_chain.workload import Workload
from mirelay.operator.genesis.staging import stage_inputs
from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.config_files import load_config
from mirelay.tasks.heap import retain_freed_memory


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--precision", type=click.Choice(["bfloat16", "float32"]), default="bfloat16")
@click.option("--prefix-cache", type=Path, help="A file in which runs share frozen activations.")
@click.option("--model-directory", type=Path, help="Stores version 0 of each seed and recipe.")
def run_jobs(directory, precision, prefix_cache, model_directory):
    with stage_inputs(load_config(directory / "network.toml", NetworkSpecification)) as staged:
        workload = Workload(staged, directory, precision, prefix_cache)
        for line in filter(str.strip, sys.stdin):
            job = msgspec.json.decode(line, type=RelayJob | PooledJob | OperatorJob)
            start_s, details = time.process_time(), {}
            if isinstance(job, RelayJob):
                weights, details = run_relay(workload, job, model_directory)
            else:
                weights = train_pooled(workload, job)
            if job.weights_path:
                np.save(job.weights_path, weights.parameters)
            result = {"workload": staged.name, "job": json.loads(line)}
            result |= score_weights(workload, weights) | {"cpu_s": time.process_time() - start_s}
            click.echo(json.dumps(result | details))


if __name__ == "__main__":
    retain_freed_memory()
    run_jobs()
