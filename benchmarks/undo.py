"""Plants a backdoor or a poison in a chain, and undoes it some versions later.

Only the bad turn bypasses the gate.

python -m benchmarks.undo scenarios/real/photos.toml --data DATA --attack photo-backdoor
"""

import itertools
import json
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from benchmarks.offline_chain.jobs import RelayJob
from benchmarks.offline_chain.relay import Relay
from benchmarks.offline_chain.scoring import measure_backdoor_rate, score_weights
from benchmarks.offline_chain.workload import Workload
from mirelay.cli.simulation import load_scenario
from mirelay.client.lineage_average import LineageAverage
from mirelay.protocol.api import UndoTerms
from mirelay.protocol.records import Version
from mirelay.simulation.preparation import import_scenario_model
from mirelay.simulation.strategies.backdoor import create_trigger
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.tasks.compute.heap import retain_freed_memory
from mirelay.validation.undo import create_inverse
from mirelay.weights.segment import encode_turn

BAD_VERSION = 9
RECOVERY_VERSION_COUNT = 32
# The turns of training in the bad version.
PASS_COUNTS = {"none": 0, "backdoor": 1, "photo-backdoor": 8, "flipped-labels": 2}
_HASH = "0" * 64


def train_bad_turn(relay, attack):
    chain, dataset, weights = relay.chain, relay.workload.cheater_data, relay.chain.versions[-1]
    generator = np.random.default_rng(relay.job.seed)
    for seed in range(PASS_COUNTS[attack]):
        context = StrategyContext(
            runner=chain.runner,
            recipe=chain.recipe,
            metric=chain.metric,
            limits=chain.limits,
            recent_versions=[weights],
            parent_version=BAD_VERSION - 1,
            dataset=dataset,
            indices=select_examples(chain, dataset, generator),
            seed=seed,
        )
        weights = load_strategy(attack).create_weights(context)
    return weights


def iterate_versions(relay, attack, last_version):
    """Yield the versions after the head. Each turn has a random subset of a collection."""
    chain, collections = relay.chain, relay.workload.collections
    generator = np.random.default_rng(relay.job.seed)
    order = itertools.cycle(generator.permutation(len(collections)))
    for version in range(chain.head_version + 1, last_version + 1):
        if version == BAD_VERSION:
            bits, head = chain.parameters.bits_per_parameter, chain.versions[-1]
            trained = train_bad_turn(relay, attack)
            chain.append_version(encode_turn(head, _HASH, 1, trained, bits)[1])
        while chain.head_version < version:
            dataset, seed = collections[next(order)], int(generator.integers(1 << 31))
            indices = select_examples(chain, dataset, generator)
            chain.submit_child(chain.train_child(dataset, indices, chain.limits.step_count, seed))
        yield Version(version, version - 1, _HASH), chain.versions[-1]


def select_examples(chain, dataset, generator):
    return generator.permutation(len(dataset))[: chain.limits.step_count * chain.recipe.batch_size]


def score_model(workload, attack, weights):
    scores, runner, dataset = score_weights(workload, weights), workload.runner, workload.test_data
    if attack == "photo-backdoor":
        scores["backdoor_rate"] = measure_backdoor_rate(workload, weights)
    elif attack == "backdoor":
        batches = runner.load_batches(dataset, np.arange(len(dataset)))
        margins = runner.compute_attack_scores(weights, batches, create_trigger(dataset))[:, 0]
        scores["backdoor_rate"] = 100 * float((margins > 0).mean())
    return scores


def iterate_models(relay, attack, average, record, parent, child, is_last):
    """Yield a description and the weights of each model that is compared."""
    head, secret_data = relay.chain.versions[-1], relay.workload.inputs.secret_data
    yield {"model": "export"}, average.weights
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
        export = LineageAverage(average.weights.copy(), average.version_ranges)
        export.add_version(successor, head, inverse.weights)
        yield fields | {"model": "inverse"}, inverse.weights
        yield fields | {"model": "export with inverse"}, export.weights
        if min_percent and is_last and attack.endswith("backdoor"):
            (chain := relay.chain).append_version(inverse.weights)
            later = iterate_versions(relay, attack, chain.head_version + RECOVERY_VERSION_COUNT)
            for later_record, weights in later:
                export.add_version(later_record, weights, weights)
            yield fields | {"model": "export after recovery"}, export.weights


def run_attack(relay, attack, delays):
    workload, kept, average = relay.workload, [], LineageAverage(relay.chain.versions[-1].copy())
    for record, weights in iterate_versions(relay, attack, BAD_VERSION + max(delays)):
        average.add_version(record, weights, weights)
        if (delay := record.version - BAD_VERSION) in (-1, 0):
            kept.append(weights)
            models = [({"model": "version"}, weights)]
        elif delay in delays:
            models = iterate_models(relay, attack, average, record, *kept, delay == max(delays))
        else:
            continue
        for fields, model in models:
            result = {"attack": attack, "seed": relay.job.seed, "delay": delay} | fields
            click.echo(json.dumps(result | score_model(workload, attack, model)))


@click.command(help=__doc__)
@click.argument("scenario_path", type=Path)
@click.option("--data", type=Path)
@click.option("--checkpoint", type=Path)
@click.option("--seed", "seeds", type=int, multiple=True, default=[0])
@click.option("--attack", "attacks", type=click.Choice(PASS_COUNTS), multiple=True, required=True)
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
            for attack in attacks:
                relay = Relay(workload, RelayJob(seed=seed), model_directory or directory)
                run_attack(relay, attack, delays)


if __name__ == "__main__":
    retain_freed_memory()
    run_attacks()
