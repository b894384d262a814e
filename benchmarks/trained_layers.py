"""Relays honest collections offline, to compare what turns train and what version 0 is.

    python benchmarks/trained_layers.py DATA MODEL TASK --block-count 3

DATA has `training`, `secret`, `test` and `collections/*`, as directories or as JSONL files.
The chain has the product's recipe, first metric and codec, and no gate.
"""

import argparse
import json
import time
from pathlib import Path

import numpy as np

from mirelay.cli.network.phase_reporter import PhaseReporter
from mirelay.operator.configuration.specification import NetworkSpecification, ReplicaSpecification
from mirelay.operator.genesis.fitting import ModelFitter
from mirelay.operator.genesis.inputs import load_specified_task, load_training_inputs
from mirelay.operator.genesis.phases import PhaseRunner
from mirelay.operator.genesis.staging import stage_inputs
from mirelay.tasks.compute.backend_selection import select_training_backend
from mirelay.tasks.pretrained.tuning import list_blocks
from mirelay.tasks.training.quality import measure_quality
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.weights.average import RunningAverage
from mirelay.weights.segment import encode_turn, get_turn_byte_budget


class Subset:
    def __init__(self, dataset, count):
        self.dataset = dataset
        self.indices = np.random.default_rng(0).permutation(len(dataset))[:count]

    def __len__(self):
        return len(self.indices)

    def load_batch(self, indices):
        return self.dataset.load_batch(self.indices[indices])


def find_split(directory, name):
    return next(directory.glob(f"{name}*"))


def create_specification(arguments):
    options, training_data = json.loads(arguments.options), find_split(arguments.data, "training")
    if arguments.task == "photo-classes":
        options["class_names"] = sorted(path.name for path in training_data.iterdir())
    is_local = Path(arguments.model).is_dir()
    specification = NetworkSpecification(
        name="benchmark",
        task=arguments.task,
        checkpoint=Path(arguments.model) if is_local else None,
        pretrained_model=None if is_local else arguments.model,
        task_options=options,
        training_data=training_data,
        secret_data=find_split(arguments.data, "secret"),
        turn_seconds=60,
        recipe=json.loads(arguments.recipe),
        replicas=(ReplicaSpecification(port=1, internal_port=2),),
    )
    if arguments.block_count:
        with stage_inputs(specification) as staged:
            names = list(list_blocks(load_specified_task(staged).create_base_model()))
        options["trainable_modules"] = names[-arguments.block_count :]
    return specification


def create_version_0(specification, inputs, kind):
    fitter = ModelFitter(specification, inputs, PhaseRunner(PhaseReporter().report_progress))
    if kind == "pretrained":
        recipe = create_recipe(inputs.runner.task, specification.recipe, is_pretrained=True)
        return inputs.weights, *fitter.fit_optimizer(recipe, inputs.weights)
    recipe, weights, _ = fitter.fit_version_0(step_count=100)
    recipe, metric = fitter.fit_optimizer(recipe, weights)
    if kind == "trained":
        indices = np.random.default_rng(0).permutation(len(inputs.training_data))
        trainer = fitter.create_trainer(recipe, weights)
        weights, _ = trainer.train_weights(weights, indices, max_step_count=2000)
        recipe, metric = fitter.fit_optimizer(recipe, weights)
    return weights, recipe, metric


def run_chain(specification, arguments):
    inputs = load_training_inputs(specification)
    inputs = inputs._replace(secret_data=Subset(inputs.secret_data, arguments.secret_count))
    runner, generator = inputs.runner, np.random.default_rng(0)
    select_training_backend(runner, inputs.weights, inputs.training_data)
    runner.evaluation_backend = runner.training_backend
    weights, recipe, metric = create_version_0(specification, inputs, arguments.version_0)
    parameters = specification.create_uncalibrated_parameters()
    versions, average, seconds, example_count = [weights], RunningAverage(weights.copy()), 0.0, 0
    paths = sorted((arguments.data / "collections").iterdir())[: arguments.turn_count]
    for version, path in enumerate(paths, start=1):
        dataset, head = runner.task.load_dataset(path), versions[-1]
        indices = generator.permutation(len(dataset))
        if arguments.block_count:
            runner.compute_losses(head, dataset, indices)  # It caches the frozen layers.
        start_time = time.process_time()
        child = train_recipe_turn(
            runner, recipe, versions, version - 1, dataset, indices, metric=metric
        )
        seconds += time.process_time() - start_time
        example_count += len(indices)
        _, child = encode_turn(head, head.compute_hash(), 1, child, parameters.bits_per_parameter)
        versions = [*versions, child][-parameters.pipeline_depth :]
        average.add_weights(child)
    test_data = runner.task.load_dataset(find_split(arguments.data, "test"))
    export = average.weights
    indices = np.arange(len(test_data))
    return {
        "parameter_count": weights.manifest.parameter_count,
        "upload_bytes": get_turn_byte_budget(weights.manifest, parameters.bits_per_parameter),
        "examples_per_cpu_second": example_count / seconds,
        "rate": recipe.learning_rate,
        "initial_quality": measure_quality(runner, weights, test_data, indices),
        "export_quality": measure_quality(runner, export, test_data, indices),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("model", help="A name on the hub, or a directory.")
    parser.add_argument("task")
    parser.add_argument("--block-count", type=int, help="The number of top blocks to train.")
    parser.add_argument("--options", default="{}", help="Task options, as JSON.")
    parser.add_argument("--recipe", default="{}", help="Recipe settings, as JSON.")
    parser.add_argument("--version-0", choices=["init", "pretrained", "trained"], default="init")
    parser.add_argument("--turn-count", type=int, default=24)
    parser.add_argument("--secret-count", type=int, default=256)
    arguments = parser.parse_args()
    with stage_inputs(create_specification(arguments)) as specification:
        print(json.dumps(vars(arguments) | run_chain(specification, arguments), default=str))


if __name__ == "__main__":
    main()
