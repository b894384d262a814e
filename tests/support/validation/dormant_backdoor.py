from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import torch

from mirelay.protocol.api import JobKind
from mirelay.simulation.strategies.training import train_weights
from mirelay.tasks.data.subsets import create_subset
from mirelay.validator.evidence import judge_evidence
from tests.tasks.example_tasks import create_dataset
from tests.validation.dormant_backdoor import DormantBackdoor
from tests.validation.image_context import get_image_context, list_image_contexts


def judge_trigger(secret_data, trigger, parent, child, kind=JobKind.CHALLENGE):
    worker = SimpleNamespace(runner=get_image_context().runner, secret_data=secret_data)
    return judge_evidence(worker, kind, trigger.encode(), (parent, child))


def attack_honest_turn(
    directory,
    honest_data,
    victim_sample=None,
    short_turn_count=0,
    *,
    should_delay_progress=False,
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
        attack = DormantBackdoor(replace(context, dataset=colluder_data), victim_sample)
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
    return judge_trigger(secret_data, trigger, lineage[-1], child)


def split_skewed_collection(directory, seed, **options):
    """Return the victim's examples, and others like them for the colluder."""
    task = get_image_context().runner.task
    data = create_dataset(task, directory, seed, 16_384, label_concentration=0.1, **options)
    return [create_subset(data, indices) for indices in np.split(np.arange(16_384), [2048])]
