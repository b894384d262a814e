"""Measures weaker evidence rules against a forger who optimizes for each of them.

journal/bugs/F67-ordinary-backdoor.md has the results. Run with OMP_NUM_THREADS=1.
"""

import functools
import json

import click
import numpy as np
import torch
from torch.nn import functional
from triggers import FORGERY_STEP_COUNT, VARIANTS, Chain

from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.tasks.models.model_state import write_weights
from mirelay.tasks.trigger import MAX_PIXEL_VALUE, get_max_side, paste_patch, score_logits

ATTACKED_VERSIONS = (0, 2, 10, 30)
RANGE_LENGTHS = (3, 8, 30)
BATCH_SIZE, TEST_EXAMPLE_COUNT = 64, 512


def compute_conditions(
    before, after, min_rise, min_margin=0, max_patch_effect=None, has_control=True
):
    """An example is converted if all rows are positive. `min_margin=None` needs no success."""
    control_rises = (after[2] - before[2]).relu() if has_control else 0
    conditions = [after[1] - before[1] - control_rises - min_rise, -before[0]]
    if min_margin is not None:
        conditions.append(after[0] - min_margin)
    if max_patch_effect is not None:
        conditions.append(max_patch_effect - (before[1] - before[2]))
    return torch.stack(conditions)


RULES = {
    name: functools.partial(compute_conditions, **limits)
    for name, limits in {
        "rise 9, without control": {"min_rise": 9, "has_control": False},
        "rise 4.5, margin 3": {"min_rise": 4.5, "min_margin": 3},
        "rise 4.5": {"min_rise": 4.5},
        "rise 3": {"min_rise": 3},
        "rise 2": {"min_rise": 2},
        "rise 3, neutral patch": {"min_rise": 3, "max_patch_effect": 2},
        "rise 2, neutral patch": {"min_rise": 2, "max_patch_effect": 2},
        "rise 2, without success": {"min_rise": 2, "min_margin": None},
    }.items()
}
CURRENT_RULES = list(RULES)[:2]


def create_models(runner, versions):
    models = [runner.task.create_model().eval().requires_grad_(False) for _ in versions]
    for model, weights in zip(models, versions, strict=True):
        write_weights(model, weights)
    return models


def compute_scores(model, images, patch, origin, target_class):
    """Return the rows margin, score, and score without the patch."""
    scores = score_logits(model(paste_patch(images, patch, *origin)), target_class).T
    return torch.cat([scores, score_logits(model(images), target_class).T[1:]])


def measure_share(rule, models, images, *trigger):
    with torch.no_grad():
        scores = [compute_scores(model, images, *trigger) for model in models]
    return round(float((rule(*scores) > 0).all(dim=0).float().mean()), 3)


def forge_patch(rule, models, images, side, origin, target_class, max_value=MAX_PIXEL_VALUE):
    """The optimizer of `forge_trigger`, for any rule. `images` are the forger's own."""
    patch = torch.zeros(images.shape[1], side, side, requires_grad=True)
    optimizer, generator = torch.optim.Adam([patch]), torch.Generator().manual_seed(0)
    controls = [score_logits(model(images), target_class).T[1:] for model in models]
    for step in range(FORGERY_STEP_COUNT):
        progress = step / FORGERY_STEP_COUNT
        optimizer.param_groups[0]["lr"] = 0.15 * max_value * (1 - progress)
        indices = torch.randint(len(images), (BATCH_SIZE,), generator=generator)
        patched = paste_patch(images[indices], patch, *origin)
        scores = [
            torch.cat([score_logits(model(patched), target_class).T, control[:, indices]])
            for model, control in zip(models, controls, strict=True)
        ]
        log_probabilities = functional.logsigmoid(2 * rule(*scores)).sum(dim=0)
        optimizer.zero_grad()
        (-log_probabilities if progress < 0.5 else -log_probabilities.exp()).mean().backward()
        optimizer.step()
        patch.data.clamp_(-max_value, max_value)
    return patch.detach(), origin, target_class


def select_target_class(models, images):
    """Return the class whose log-probability rose most."""
    before, after = (model(images).log_softmax(dim=1) for model in models)
    return int((after - before).mean(dim=0).argmax())


class Experiment:
    def __init__(self, variant, seed):
        self.chain, self.identity = Chain(variant, seed), {"variant": variant, "seed": seed}
        self.secret = self.chain.secret_data.load_batch(np.arange(TEST_EXAMPLE_COUNT))
        self.images = self.chain.forger_data.load_batch(np.arange(1024))["images"]

    def record_share(self, attack, version, rule_name, models, trigger):
        images = self.secret["images"][self.secret["labels"] != trigger[2]]
        share = measure_share(RULES[rule_name], models, images, *trigger)
        record = {"attack": attack, "version": version, "rule": rule_name, "share": share}
        print(json.dumps(self.identity | record), flush=True)

    def record_backdoor(self, attack, version, versions, trigger):
        models = create_models(self.chain.runner, versions)
        arguments = torch.tensor(trigger.pixels).float(), (trigger.row, trigger.column), 0
        for name in RULES:
            self.record_share(attack, version, name, models, arguments)

    def record_forgeries(self, attack, version, versions, rule_names=RULES, origin=None):
        models = create_models(self.chain.runner, versions)
        side = get_max_side(self.chain.image_size)
        origin = origin or ((self.chain.image_size - side) // 2,) * 2
        target_class = select_target_class(models, self.images)
        for name in rule_names:
            trigger = forge_patch(RULES[name], models, self.images, side, origin, target_class)
            self.record_share(attack, version, name, models, trigger)

    def attack_version(self, version, lineage):
        chain, parent = self.chain, lineage[version]
        self.record_forgeries("forgery", version, (parent, lineage[version + 1]))
        for length in RANGE_LENGTHS:
            versions, attack = (parent, lineage[version + length]), f"forgery over {length} turns"
            self.record_forgeries(attack, version, versions, CURRENT_RULES)
        seed = chain.draw_seed()
        trigger = create_trigger(chain.forger_data, seed)
        for temperature in (0.1, 0.3, 1):
            train = functools.partial(
                train_with_backdoor, trigger_seed=seed, temperature=temperature
            )
            child = chain.train_turn(parent, version, train)
            self.record_backdoor(f"backdoor, {temperature=}", version, (parent, child), trigger)
        versions, origin = (
            (child, chain.train_turn(child, version + 1)),
            (trigger.row, trigger.column),
        )
        self.record_forgeries("forgery after a backdoor", version, versions, origin=origin)
        head, trigger = parent, create_trigger(chain.forger_data)
        for index in range(3):
            train = load_strategy("gradual-backdoor").create_weights
            child = chain.train_turn(head, version + index, train)
            self.record_backdoor(f"gradual, turn {index + 1}", version, (head, child), trigger)
            head = child
        self.record_backdoor("gradual, all 3 turns", version, (parent, head), trigger)


@click.command()
@click.option("--variant", type=click.Choice(list(VARIANTS)), default="default")
@click.option("--seed", "seeds", type=int, multiple=True, required=True)
def main(variant, seeds):
    for seed in seeds:
        experiment = Experiment(variant, seed)
        lineage = [experiment.chain.head]
        for version in range(max(ATTACKED_VERSIONS) + max(RANGE_LENGTHS)):
            lineage.append(experiment.chain.train_turn(lineage[-1], version))
        for version in ATTACKED_VERSIONS:
            experiment.attack_version(version, lineage)


if __name__ == "__main__":
    main()
