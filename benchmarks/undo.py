"""Plants a backdoor or a poison in a chain of photos, and undoes it some versions later.

The chain is steered, but has no gate.

python -m benchmarks.undo scenarios/real/photos.toml --data DATA --seed 1
"""

import json
import tempfile
import time
from collections import deque
from pathlib import Path

import click
import numpy as np
from benchmarks.offline_chain.jobs import RelayJob
from benchmarks.offline_chain.relay import Relay
from benchmarks.offline_chain.scoring import measure_backdoor_rate, score_weights
from benchmarks.offline_chain.workload import Workload

from mirelay.cli.simulation import load_scenario
from mirelay.client.lineage_mean import LineageMean
from mirelay.protocol.api import UndoTerms
from mirelay.protocol.records import Version
from mirelay.protocol.steering import STEERING_INTERVAL, Steering
from mirelay.protocol.types import to_micros
from mirelay.simulation.preparation import import_scenario_model
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.tasks.heap import retain_freed_memory
from mirelay.tasks.recipe_training import train_recipe_turn
from mirelay.validation.rate_steering import steer_recipe
from mirelay.validation.turn_settings import scale_learning_rate
from mirelay.validation.undo import create_inverse
from mirelay.weights.segment import encode_turn

BAD_VERSION = 9
TURN_SIZE = 96
PASS_COUNTS = {"none": 0, "photo-backdoor": 8, "flipped-labels": 2}  # Merged into the bad turn.
_HASH = "0" * 64


def train_bad_turn(relay, attack, weights, recipe, metric):
    chain, dataset = relay.chain, relay.workload.cheater_data
    generator = np.random.default_rng(relay.job.seed)
    for seed in range(PASS_COUNTS[attack]):
        context = StrategyContext(
            runner=chain.runner,
            recipe=recipe,
            metric=metric,
            limits=chain.limits,
            recent_versions=[weights],
            parent_version=BAD_VERSION - 1,
            dataset=dataset,
            indices=generator.permutation(len(dataset))[:TURN_SIZE],
            seed=seed,
        )
        weights = load_strategy(attack).create_weights(context)
    return weights


def iterate_versions(relay, attack, count):
    """Yield the versions from 1 on. All attacks with one seed have the same honest turns."""
    chain, collections = relay.chain, relay.workload.collections
    generator = np.random.default_rng(relay.job.seed)
    order = generator.permutation(len(collections))
    recent = deque([chain.model.weights], STEERING_INTERVAL + 1)
    steering, metric, depth = Steering(), chain.metric, chain.parameters.pipeline_depth
    for version in range(1, count + 1):
        recipe = scale_learning_rate(chain.recipe, steering.rate_factor)
        if version == BAD_VERSION:
            trained = train_bad_turn(relay, attack, recent[-1], recipe, metric)
        else:
            dataset = collections[order[version % len(order)]]
            indices = generator.permutation(len(dataset))[:TURN_SIZE]
            inputs = chain.runner, recipe, list(recent)[-depth:], version - 1, dataset, indices
            trained = train_recipe_turn(*inputs, metric=metric, seed=version)
        bits = chain.parameters.bits_per_parameter
        recent.append(encode_turn(recent[-1], _HASH, 1, trained, bits)[1])
        yield Version(version, version - 1, _HASH), recent[-1]
        if version == steering.next_version:
            factor, new_metric = steer_recipe(
                chain.runner,
                chain.recipe,
                relay.workload.inputs.secret_data,
                list(recent),
                version=version,
                previous_version=steering.version,
                rate_factor=steering.rate_factor,
                has_metric=True,
                generator=generator,
            )
            micros, metric = steering.clip_rate_factor(to_micros(factor)), new_metric or metric
            steering = Steering(version=version, rate_factor_micros=micros)
            click.echo(f"{version=} rate={recipe.learning_rate:.3g} {factor=:.3g}", err=True)


def compute_export(lineage):
    mean = LineageMean()
    for record, weights in lineage:
        mean.add_version(record, weights)
    return mean.get_weights()


def iterate_models(relay, attack, lineage, parent, child):
    """Yield a description and the weights of each model that is compared."""
    (record, head), secret_data = lineage[-1], relay.workload.inputs.secret_data
    yield {"model": "export"}, compute_export(lineage)
    for min_percent in (100, 0) if PASS_COUNTS[attack] else ():
        terms, start_s = UndoTerms(record, min_percent, 100), time.process_time()
        generator = np.random.default_rng(relay.job.seed)
        inverse = create_inverse(
            relay.chain.runner, secret_data, terms, head, parent, child, generator
        )
        fields = {"min_percent": min_percent, "cpu_s": time.process_time() - start_s}
        if inverse is None:
            yield fields | {"model": "restored parent"}, parent
            continue
        fields["percent"] = inverse.percent
        successor = Version(record.version + 1, record.version, _HASH, inverted_version=BAD_VERSION)
        export = compute_export([*lineage[1:], (successor, inverse.weights)])
        yield fields | {"model": "inverse"}, inverse.weights
        yield fields | {"model": "export with inverse"}, export


def run_attack(relay, attack, delays):
    recipe, workload, kept = relay.chain.recipe, relay.workload, []
    recent = deque(maxlen=recipe.export_version_count)
    for record, weights in iterate_versions(relay, attack, BAD_VERSION + max(delays)):
        recent.append((record, weights))
        if (delay := record.version - BAD_VERSION) in (-1, 0):
            kept.append(weights)
            models = [({"model": "version"}, weights)]
        elif delay in delays:
            lineage = list(recent)[-recipe.count_export_versions(record.version) :]
            models = iterate_models(relay, attack, lineage, *kept)
        else:
            continue
        for fields, model in models:
            result = {"attack": attack, "seed": relay.job.seed, "delay": delay} | fields
            if attack != "flipped-labels":
                result["backdoor_rate"] = measure_backdoor_rate(workload, model)
            click.echo(json.dumps(result | score_weights(workload, model)))


@click.command(help=__doc__)
@click.argument("scenario_path", type=Path)
@click.option("--data", type=Path, required=True)
@click.option("--checkpoint", type=Path)
@click.option("--seed", "seeds", type=int, multiple=True, default=[0])
@click.option("--attack", "attacks", type=click.Choice(PASS_COUNTS), multiple=True)
@click.option("--delay", "delays", type=int, multiple=True, default=[32, 192], help="In versions.")
@click.option("--precision", type=click.Choice(["bfloat16", "float32"]), default="bfloat16")
@click.option("--prefix-cache", type=Path, help="A file in which runs share frozen activations.")
@click.option("--model-directory", type=Path, help="Stores version 0 of each seed.")
def run_attacks(
    scenario_path,
    data,
    checkpoint,
    seeds,
    attacks,
    delays,
    precision,
    prefix_cache,
    model_directory,
):
    scenario = load_scenario(scenario_path, data, checkpoint, 0, None, None)
    with tempfile.TemporaryDirectory() as name:
        scenario = import_scenario_model(scenario, directory := Path(name))
        workload = Workload("undo", scenario, directory, precision, prefix_cache)
        for seed in seeds:
            relay = Relay(
                workload,
                RelayJob(seed=seed, recipe={"optimizer": "natural"}),
                model_directory or directory,
            )
            for attack in attacks or PASS_COUNTS:
                run_attack(relay, attack, delays)


if __name__ == "__main__":
    retain_freed_memory()
    run_attacks()
