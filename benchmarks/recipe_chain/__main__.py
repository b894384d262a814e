"""Runs the jobs on standard input, one JSON object per line, and prints one result for each."""

import json
import sys
import time
from pathlib import Path

import click
import msgspec

from benchmarks.recipe_chain.experiment import Experiment
from benchmarks.recipe_chain.relay import run_relay
from benchmarks.recipe_chain.settings import Job
from benchmarks.recipe_chain.training import train_pooled
from mirelay.tasks.heap import retain_freed_memory


@click.command(help=__doc__)
@click.argument("workload_directory", type=click.Path(exists=True, path_type=Path))
@click.option("--precision", type=click.Choice(["bfloat16", "float32"]), default="bfloat16")
def run_jobs(workload_directory, precision):
    for line in filter(str.strip, sys.stdin):
        job, start_s = msgspec.json.decode(line, type=Job), time.process_time()
        experiment = Experiment(workload_directory, job, precision)
        if job.mode == "relay":
            result = run_relay(experiment)
        else:
            result = experiment.score_weights(train_pooled(experiment))
        result |= {"job": json.loads(line), "cpu_s": time.process_time() - start_s}
        click.echo(json.dumps(result))


if __name__ == "__main__":
    retain_freed_memory()
    run_jobs()
