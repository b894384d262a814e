"""A trained image classifier, for attacks that need images. It is built once per test process."""

import dataclasses
import functools
import tempfile
from pathlib import Path

import numpy as np

from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.simulation.strategies.training import train_weights
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.tasks.example_tasks import create_dataset
from tests.validation.offline_chain import train_version_0


def get_image_context():
    return list_image_contexts()[-1]


@functools.cache
def list_image_contexts():
    """Return the context of each of 11 versions, oldest first."""
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)

    def create_images(seed, example_count):
        with tempfile.TemporaryDirectory() as directory:
            return create_dataset(task, Path(directory), seed, example_count)

    runner, recipe, weights, metric, limits = train_version_0(task, create_images)
    context = StrategyContext(
        runner=runner,
        recipe=recipe,
        metric=metric,
        limits=limits,
        recent_versions=[weights],
        dataset=create_images(3, 2048),
        indices=np.arange(2048),
        seed=0,
    )
    contexts = [context]
    for seed in range(4, 14):
        context = dataclasses.replace(
            context, recent_versions=[train_weights(context)], dataset=create_images(seed, 2048)
        )
        contexts.append(context)
    return contexts
