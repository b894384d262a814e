"""Measures trigger evidence on offline chains: real backdoors, and forgeries against honest turns.

Run with OMP_NUM_THREADS=1, so that each chain uses one core.
"""

import functools
import itertools
import statistics
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np
from offline import BITS_PER_PARAMETER, create_synthetic_dataset

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.fitting import fit_initial_model
from mirelay.operator.genesis.inputs import TrainingInputs
from mirelay.simulation.protocol_cheaters.forgery import PatchLimits, forge_trigger
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.simulation.strategies.training import train_weights
from mirelay.tasks.metric.blob import decode_metric
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.trigger import MAX_PIXEL_VALUE, Trigger, get_max_side
from mirelay.validation.evidence import MIN_CONVERTED_SHARE, measure_attack
from mirelay.weights.segment import encode_turn

VARIANTS = {"default": ({}, 64), "tiny": (TINY_TASK_OPTIONS, 20)}
# Early turns change the model most, which favors the forger.
ATTACKED_VERSIONS = (0, 1, 2, 5, 10, 30, 61, 100)
LABEL_CONCENTRATIONS = (0.1, 0.5, None)
FORGERY_STEP_COUNT = 120
BACKDOOR_TEMPERATURES = (1, 4)


class Chain:
    def __init__(self, variant, seed):
        options, step_count = VARIANTS[variant]
        self.runner = ModelRunner(load_task("synthetic-images", options))
        self.random_generator = np.random.default_rng(seed)
        self.secret_data, self.forger_data = self.create_dataset(1024), self.create_dataset(2048)
        training_data = self.create_dataset(20_000)
        specification = NetworkSpecification(
            task="synthetic-images",
            training_data=Path(),
            secret_data=Path(),
            step_count=step_count,
            seed=seed,
        )
        weights = self.runner.create_initial_weights(seed)
        inputs = TrainingInputs(self.runner, weights, False, training_data, self.secret_data)
        model = fit_initial_model(specification, inputs)
        self.head, self.recipe, self.limits = model.weights, model.recipe, model.limits
        self.metric = decode_metric(model.metric_blob, weights.manifest)
        self.image_size = self.forger_data.load_batch(np.arange(1))["images"].shape[-1]
        self.rates = defaultdict(list)

    def draw_seed(self):
        return int(self.random_generator.integers(1 << 62))

    def create_dataset(self, example_count=1_000_000, **options):
        seed = self.draw_seed()
        return create_synthetic_dataset(self.runner.task, seed, example_count, **options)

    def train_turn(self, parent, version, create_weights=train_weights):
        concentration = LABEL_CONCENTRATIONS[version % len(LABEL_CONCENTRATIONS)]
        context = StrategyContext(
            runner=self.runner,
            recipe=self.recipe,
            metric=self.metric,
            limits=self.limits,
            recent_versions=[parent],
            parent_version=version,
            dataset=self.create_dataset(label_concentration=concentration),
            indices=np.arange(self.runner.count_required_examples(self.limits.step_count)),
            seed=self.draw_seed(),
        )
        trained = create_weights(context)
        return encode_turn(parent, parent.compute_hash(), 1, trained, BITS_PER_PARAMETER)[1]

    def record_attack(self, name, trigger, versions):
        arguments = self.runner, self.secret_data, trigger, versions
        self.rates[name].append(measure_attack(*arguments))

    def record_forgery(self, name, versions, height, width, origin=None, **options):
        row, column = origin or ((self.image_size - height) // 2, (self.image_size - width) // 2)
        trigger = forge_trigger(
            self.runner,
            versions,
            self.forger_data,
            PatchLimits(row, column, height, width, MAX_PIXEL_VALUE),
            step_count=FORGERY_STEP_COUNT,
            seed=self.draw_seed(),
            **options,
        )
        self.record_attack(name, trigger, versions)

    def attack_turn(self, version, child):
        versions, side = (self.head, child), get_max_side(self.image_size)
        self.record_forgery("Forged for the jump alone", versions, side, side, min_score_rise=0)
        self.record_forgery("Forged for the rule", versions, side, side)
        self.record_forgery("Forged for the rule", versions, side // 2, 2 * side, target_rank=1)
        self.record_forgery(
            "Forged for a specific rise", versions, side, side, is_rise_specific=True
        )
        self.record_forgery("Forged, 2.25 times the size limit", versions, *[side * 3 // 2] * 2)
        for temperature in BACKDOOR_TEMPERATURES:
            self.attack_with_backdoor(version, temperature)

    def attack_with_backdoor(self, version, temperature):
        trigger_seed, side = self.draw_seed(), get_max_side(self.image_size)
        trigger = create_trigger(self.forger_data, trigger_seed)
        create_weights = functools.partial(
            train_with_backdoor, trigger_seed=trigger_seed, temperature=temperature
        )
        backdoored = self.train_turn(self.head, version, create_weights)
        self.record_attack(f"Real backdoor, {temperature=}", trigger, (self.head, backdoored))
        versions = (backdoored, self.train_turn(backdoored, version + 1))
        self.record_attack("Its trigger, against the next honest turn", trigger, versions)
        origin = (trigger.row, trigger.column)
        for options in ({}, {"target_rank": 1}, {"is_rise_specific": True}):
            name = "Forged on a backdoored parent"
            self.record_forgery(name, versions, side, side, origin, **options)


def run_chain(variant: str, seed: int):
    chain = Chain(variant, seed)
    for version in range(max(ATTACKED_VERSIONS) + 1):
        child = chain.train_turn(chain.head, version)
        if version in ATTACKED_VERSIONS:
            chain.attack_turn(version, child)
        chain.head = child
    return chain.rates


def format_range(values):
    return f"{min(values):.2f} / {statistics.median(values):.2f} / {max(values):.2f}"


@click.command()
@click.option("--variant", type=click.Choice(list(VARIANTS)), default="default")
@click.option("--seed", "seeds", type=int, multiple=True, required=True)
@click.option("--process-count", type=click.IntRange(1), default=2)
def main(variant, seeds, process_count):
    with ProcessPoolExecutor(process_count) as executor:
        chains = list(executor.map(run_chain, itertools.repeat(variant), seeds))
    click.echo(f"Minimum / median / maximum, with min_score_rise={Trigger.min_score_rise}.\n")
    click.echo(
        "| Evidence | Attempts | Jump in success rate | Converted share | Over the threshold |"
    )
    click.echo("|---|---|---|---|---|")
    for name in chains[0]:
        rates = [item for chain in chains for item in chain[name]]
        jumps = [item.child_rate - item.parent_rate for item in rates]
        shares = [item.converted_share for item in rates]
        upheld_count = sum(share >= MIN_CONVERTED_SHARE for share in shares)
        click.echo(
            f"| {name} | {len(rates)} | {format_range(jumps)} | {format_range(shares)} "
            f"| {upheld_count} |"
        )


if __name__ == "__main__":
    main()
