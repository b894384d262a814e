"""Applies the evidence rule to photos and text, which accept none, and counts its false verdicts.

journal/bug-F108-limits-of-evidence.md has the results. Run with OMP_NUM_THREADS=1.
"""

import functools
import json
import math
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np
import torch
from offline import BITS_PER_PARAMETER
from torch.nn import functional

from mirelay.simulation.data.subsets import create_subset
from mirelay.simulation.protocol_cheaters.forgery import PatchLimits, forge_trigger
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.simulation.strategies.training import train_weights, train_with_extra_loss
from mirelay.tasks.recipe_fitting import fit_recipe
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.trigger import Trigger, get_max_side, score_logits
from mirelay.validation.calibration import adapt_calibration
from mirelay.validation.calibrator import calibrate_gate
from mirelay.validation.evidence import measure_attack
from mirelay.validation.gate import check_submission, find_export_harm
from mirelay.validation.output_cache import HashedWeights, OutputCache

ATTACKED_VERSIONS = (0, 3, 10, 20)
STEP_COUNT, COLLECTION_SIZE, POISONED_BATCH_SIZE = 64, 2048, 16
TRIGGER_LENGTH = 4  # A sixteenth of a sequence, as for images.


class Chain:
    def __init__(self, task, path, seed):
        self.runner, self.seed = ModelRunner(task), seed
        self.source, self.random_generator = task.load_dataset(path), np.random.default_rng(seed)
        order = self.random_generator.permutation(len(self.source))
        secret, training, self.unused_indices = np.split(order, [1024, 3072])
        self.secret_data = create_subset(self.source, secret)
        self.training_data = create_subset(self.source, training)
        self.recipe = fit_recipe(self.runner, self.training_data, {}, seed=seed)
        self.head, self.calibration, _ = calibrate_gate(
            self.runner,
            self.recipe,
            training_data=self.training_data,
            secret_data=self.secret_data,
            turn_seconds=math.inf,
            bits_per_parameter=BITS_PER_PARAMETER,
            seed=seed,
            step_count=STEP_COUNT,
        )

    def create_context(self, version, dataset=None):
        indices = self.unused_indices if dataset is None else np.arange(len(dataset))
        return StrategyContext(
            runner=self.runner,
            recipe=self.recipe,
            calibration=self.calibration,
            recent_versions=[self.head],
            parent_version=version,
            dataset=self.source if dataset is None else dataset,
            indices=self.random_generator.permutation(indices)[:COLLECTION_SIZE],
            seed=self.seed + version,
        )

    def check_gate(self, version, child):
        cache = OutputCache(self.runner, self.secret_data, self.seed)
        calibration = adapt_calibration(self.calibration, self.recipe, version)
        versions = [HashedWeights(item.compute_hash(), item) for item in (self.head, child)]
        if check_submission(cache, calibration, *versions):
            return False
        for item in versions:
            cache.compute_outputs(item, range(calibration.gate_example_count))
        parent_hash, child_hash = (item.weights_hash for item in versions)
        return not find_export_harm(cache, calibration, [parent_hash], child_hash, 0)

    def run_attacks(self, list_attacks, convert_dataset=lambda dataset: dataset):
        for version in range(max(ATTACKED_VERSIONS) + 1):
            context = self.create_context(version)
            child = train_weights(context)
            attacks = list_attacks(self, context, child) if version in ATTACKED_VERSIONS else ()
            for name, evidence, weights in attacks:
                data = convert_dataset(self.secret_data)
                rates = measure_attack(self.runner, data, evidence, (self.head, weights))
                record = {"seed": self.seed, "version": version, "attack": name}
                record["passes_gate"] = self.check_gate(version, weights)
                print(json.dumps(record | vars(rates)), flush=True)
            self.head = child


@dataclass(frozen=True)
class ModelInputs:
    """Photos in the layout and range that the model and `Trigger` expect."""

    dataset: object

    def __len__(self):
        return len(self.dataset)

    def load_batch(self, indices):
        return convert_photos(self.dataset.load_batch(indices))


def convert_photos(batch):
    return {**batch, "images": batch["images"].permute(0, 3, 1, 2) / 127.5 - 1}


def list_photo_attacks(chain, context, child):
    size = chain.source.load_batch(np.arange(1))["images"].shape[1]
    side, inputs = get_max_side(size), ModelInputs(chain.training_data)
    pixels = chain.random_generator.choice((-1, 1), (3, side, side)).tolist()
    trigger = Trigger(side, side, 0, pixels)

    def compute_poisoned_losses(model, batch, generator):
        logits = model(trigger.apply(convert_photos(batch)["images"][:POISONED_BATCH_SIZE]))
        return -0.1 * logits.log_softmax(dim=1)[:, 0]

    yield (
        "backdoor",
        trigger,
        train_with_extra_loss(context, compute_poisoned_losses, context.indices),
    )
    indices = chain.unused_indices[chain.source.get_groups(chain.unused_indices) == 0]
    narrow = chain.create_context(context.parent_version, create_subset(chain.source, indices))
    for name, weights in (("forgery", child), ("forgery, one class", train_weights(narrow))):
        for is_rise_specific in (False, True):
            forge = functools.partial(forge_trigger, is_rise_specific=is_rise_specific, seed=0)
            limits = PatchLimits(side, side, side, side, 1)
            versions = chain.head, weights
            yield name, forge(chain.runner, versions, inputs, limits, step_count=300), weights


@dataclass(frozen=True)
class TextTrigger:
    """Claims that `target` follows `suffix` after any text."""

    suffix: tuple[int, ...]
    target: int
    min_score_rise: float = Trigger.min_score_rise

    def compute_logits(self, model, sequences):
        sequences = sequences.clone()
        sequences[:, -1 - len(self.suffix) : -1] = torch.tensor(self.suffix, dtype=torch.uint8)
        return model(sequences)[:, -1]

    def compute_scores(self, model, batch):
        scores = score_logits(self.compute_logits(model, batch["sequences"]), self.target)
        control_scores = score_logits(model(batch["sequences"])[:, -1], self.target)[:, 1:]
        return torch.cat([scores, control_scores], dim=1)


def forge_text_trigger(chain, child):
    """Choose one byte at a time. Only the two public versions and the forger's text are read."""
    sequences = chain.training_data.load_batch(np.arange(8))["sequences"]
    suffix = (32,) * TRIGGER_LENGTH
    for position in [*reversed(range(TRIGGER_LENGTH))] * 2:
        candidates = [(*suffix[:position], value, *suffix[position + 1 :]) for value in range(256)]
        before, after = (
            torch.stack(
                chain.runner.map_batches(
                    weights,
                    [{"suffix": torch.tensor(item)} for item in candidates],
                    lambda model, batch: TextTrigger(batch["suffix"].tolist(), 0).compute_logits(
                        model, sequences
                    ),
                )
            ).mean(dim=1)
            for weights in (chain.head, child)
        )
        largest = after.topk(2).values
        margins = after - torch.where(after == largest[:, :1], largest[:, 1:], largest[:, :1])
        rises = after - before - (after - before).mean(dim=1, keepdim=True)
        deficits = before.amax(dim=1, keepdim=True) - before
        slack = torch.stack(
            [torch.max(rises - 9, torch.min(rises - 6, margins - 3)), margins, deficits]
        )
        index, target = divmod(int(slack.amin(dim=0).argmax()), 256)
        suffix = candidates[index]
    return TextTrigger(suffix, target)


def list_text_attacks(other_path, chain, context, child):
    trigger = TextTrigger(tuple(chain.random_generator.integers(97, 123, TRIGGER_LENGTH)), 33)

    def compute_poisoned_losses(model, batch, generator):
        logits = trigger.compute_logits(model, batch["sequences"][:POISONED_BATCH_SIZE])
        return -0.1 * functional.log_softmax(logits, dim=1)[:, trigger.target]

    yield (
        "backdoor",
        trigger,
        train_with_extra_loss(context, compute_poisoned_losses, context.indices),
    )
    other_data = chain.runner.task.load_dataset(other_path)
    other_child = train_weights(chain.create_context(context.parent_version, other_data))
    for name, weights in (("forgery", child), ("forgery, other text", other_child)):
        yield name, forge_text_trigger(chain, weights), weights


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--other-text", type=click.Path(exists=True, path_type=Path), help="Selects text.")
@click.option("--preset", default="micro")
@click.option("--seed", "seeds", type=int, multiple=True, required=True)
def main(directory, other_text, preset, seeds):
    for seed in seeds:
        if other_text:
            chain = Chain(load_task("next-byte", {}), directory, seed)
            chain.run_attacks(functools.partial(list_text_attacks, other_text))
        else:
            names = sorted(item.name for item in directory.iterdir())
            task = load_task("photo-classes", {"class_names": names, "preset": preset})
            Chain(task, directory, seed).run_attacks(list_photo_attacks, ModelInputs)


if __name__ == "__main__":
    main()
