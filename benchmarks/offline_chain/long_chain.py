"""Runs JOBS on the file that `pooled_tokens` or `dialogue_tokens` writes.

Each job's seed also splits the examples. It prints one result for each job, and reports each block
of 100 turns to standard error.
"""

import json
import tempfile
from pathlib import Path

import click
import numpy as np
import safetensors.torch
import torch

from benchmarks.offline_chain.__main__ import run_job
from benchmarks.offline_chain.dialogue_tokens import DialogueDataset, DialogueTokenTask
from benchmarks.offline_chain.pooled_tokens import PooledTokenTask, TokenDataset
from mirelay.operator.configuration.specification import NetworkSpecification, ReplicaSpecification
from mirelay.operator.genesis.inputs import TrainingInputs
from mirelay.simulation.data.settings import DatasetSettings
from mirelay.simulation.data.split import split_dataset
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.heap import retain_freed_memory
from mirelay.tasks.data.skewed_collections import split_into_collections
from mirelay.tasks.training.runner import ModelRunner

# The delta of scenarios/real/target.toml has about as many bits for each parameter.
_PARAMETERS = {"centibits_per_parameter": 65, "pipeline_depth": 4}
_DATASET_SETTINGS = {
    "training_example_count": 1024,
    "secret_example_count": 4096,
    "test_example_count": 4096,
    "cheater_example_count": 4096,
    "max_collection_size": 400,
    "size_exponent": 5,
    "group_concentration": 0.3,
}
_DIALOGUE_SETTINGS = {
    "test_example_count": 2048,
    "cheater_example_count": 2048,
    "group_concentration": 0.01,
}


class TokenWorkload:
    """Like `Workload`. Every `narrow_interval`-th collection has only one class."""

    def __init__(self, path, seed, *, block_count=1, narrow_interval=0, **dataset_settings):
        torch.manual_seed(seed)
        tensors = safetensors.torch.load_file(path)
        if "vocabulary" in tensors:
            task = DialogueTokenTask(tensors.pop("vocabulary"), block_count)
            source, dataset_settings = (
                DialogueDataset(tensors),
                _DIALOGUE_SETTINGS | dataset_settings,
            )
        else:
            task = PooledTokenTask(int(tensors["labels"].max()) + 1, block_count)
            source = TokenDataset(tensors)
        settings = DatasetSettings(**_DATASET_SETTINGS | dataset_settings)
        split = split_dataset(source, settings, seed)
        collections = [
            item for item in split.collections if len(item) >= settings.min_collection_size
        ]
        if narrow_interval:
            collections = _add_narrow_collections(
                source, collections, narrow_interval, settings.group_concentration, seed
            )
        self.name, self.collections = path.stem, [*map(source.select_examples, collections)]
        self.test_data, self.cheater_data, training_data, secret_data = map(
            source.select_examples, (split.test, split.cheater, split.training, split.secret)
        )
        self.runner = runner = ModelRunner(task)
        runner.training_backend = runner.evaluation_backend = Backend(precision="bfloat16")
        weights = runner.create_initial_weights(seed)
        self.inputs = TrainingInputs(runner, weights, True, training_data, secret_data)
        self.specification = NetworkSpecification(
            name="benchmark",
            task=f"{type(task).__module__}:{type(task).__name__}",
            training_data=path,
            secret_data=path.with_name("secret"),
            turn_seconds=60,
            step_count=32,
            replicas=(ReplicaSpecification(port=1, internal_port=2),),
            parameters=_PARAMETERS,
        )


def _add_narrow_collections(source, collections, interval, concentration, seed):
    generator, sizes = np.random.default_rng(seed), np.array([*map(len, collections)])
    remaining, narrow = generator.permutation(np.concatenate(collections)), []
    classes = np.resize(
        generator.permutation(np.unique(source.get_groups(remaining))), len(sizes[::interval])
    )
    for label, size in zip(classes, sizes[::interval], strict=True):
        positions = np.flatnonzero(source.get_groups(remaining) == label)[:size]
        narrow.append(remaining[positions])
        remaining = np.delete(remaining, positions)
    sizes = np.delete(sizes, np.s_[::interval])
    remaining = remaining[: sizes.sum()]
    return narrow + split_into_collections(source, remaining, sizes, concentration, generator)


@click.command(help=__doc__)
@click.argument("data_path", type=click.Path(exists=True, path_type=Path))
@click.argument("jobs", type=click.File(), default="-")
@click.option("--block-count", default=1, help="With which the file was written.")
@click.option("--narrow-interval", default=0, help="Of the collections with one class.")
@click.option("--dataset", default="{}", help="Fields of a scenario's [dataset], as JSON.")
@click.option("--model-directory", type=Path, help="Stores version 0 of each seed and recipe.")
def run_jobs(data_path, jobs, dataset, model_directory, **options):
    with tempfile.TemporaryDirectory() as name:
        for line in filter(str.strip, jobs):
            seed = json.loads(line).get("seed", 0)
            workload = TokenWorkload(data_path, seed, **options, **json.loads(dataset))
            click.echo(json.dumps(run_job(workload, line, model_directory or Path(name))))


if __name__ == "__main__":
    retain_freed_memory()
    run_jobs()
