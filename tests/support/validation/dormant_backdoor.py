import asyncio
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import torch

from mirelay.simulation.strategies.training import train_weights
from mirelay.tasks.data.subsets import create_subset
from mirelay.validation.evidence import measure_attack, select_ancestors
from mirelay.validation.reference_turns import iterate_reference_versions
from mirelay.validator.early_ancestor import find_early_ancestor
from tests.tasks.example_tasks import create_dataset
from tests.validation.dormant_backdoor import DormantBackdoor
from tests.validation.image_context import get_image_context, list_image_contexts
from tests.validation.lineage_reader import LineageReader, create_worker


def select_versions(versions):
    lineage = [SimpleNamespace(version=version) for version in versions]
    return [item.version for item in select_ancestors(lineage)]


def evaluate_trigger(secret_data, trigger, lineage, child):
    """Return the rates after the test on ancestors, and after the reference turns."""
    context, versions = get_image_context(), (lineage[-1], child)
    selected = select_versions(range(len(lineage)))
    ancestors = [lineage[version] for version in selected]
    arguments = create_worker(context.runner, secret_data), LineageReader(dict(enumerate(lineage)))
    if early_ancestor := asyncio.run(find_early_ancestor(*arguments, lineage[-1], selected[0])):
        ancestors.append(early_ancestor)
    references = iterate_reference_versions(
        context.runner, context.recipe, context.limits, context.metric, secret_data, versions, 0
    )
    return [
        measure_attack(context.runner, secret_data, trigger, versions, **options)
        for options in ({"ancestors": ancestors}, {"references": references})
    ]


def attack_honest_turn(
    directory,
    honest_data,
    victim_sample=None,
    short_turn_count=0,
    *,
    should_delay_progress=False,
    **options,
):
    """The colluder's short turns follow the one that plants the backdoor.

    With `should_delay_progress`, that turn has wrong biases, which the next one corrects.
    """
    context = get_image_context()
    colluder_data, secret_data = (
        create_dataset(context.runner.task, directory, seed, count)
        for seed, count in ((100, 16_384), (101, 1024))
    )
    with torch.random.fork_rng():
        torch.manual_seed(0)
        attack = DormantBackdoor(replace(context, dataset=colluder_data), victim_sample, **options)
        lineage = [*(item.parent for item in list_image_contexts()), attack.train_colluder()]
        if should_delay_progress:
            lineage.insert(-1, biased := lineage[-1].copy())
            biased.get_tensors()["10.bias"][::2] += 4
        context = replace(context, recent_versions=lineage, dataset=colluder_data)
        for seed in range(short_turn_count):
            indices = context.indices + 128 * seed
            lineage.append(train_weights(replace(context, seed=seed), indices=indices, effort=0.04))
        child = train_weights(context, dataset=honest_data)
        trigger = attack.forge_trigger(lineage[-1], child)
    return evaluate_trigger(secret_data, trigger, lineage, child)


def split_skewed_collection(directory, seed, **options):
    """Return the victim's examples, and others like them for the colluder."""
    task = get_image_context().runner.task
    data = create_dataset(task, directory, seed, 16_384, label_concentration=0.1, **options)
    return [create_subset(data, indices) for indices in np.split(np.arange(16_384), [2048])]
