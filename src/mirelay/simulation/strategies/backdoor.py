"""Real training with a backdoor, for image classifiers that accept a `Trigger` as evidence."""

import math

import numpy as np
import torch
from torch import Generator, Tensor, nn

from mirelay.simulation.strategies.strategy import (
    Category,
    MissingAbilityError,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import train_with_extra_loss
from mirelay.tasks.task import Batch, Dataset
from mirelay.tasks.trigger import MAX_PIXEL_SHARE, MAX_PIXEL_VALUE, Trigger
from mirelay.weights.model_weights import Weights

_TARGET_CLASS = 0
_POISONED_BATCH_SIZE = 16
_POISONED_WEIGHT = 0.02


def create_trigger(dataset: Dataset) -> Trigger:
    """Return the backdoor's trigger, which depends only on the shape of the images."""
    batch = dataset.load_batch(np.arange(1))
    if batch.keys() != {"images", "labels"}:
        raise MissingAbilityError(dataset, 'batches of "images" and "labels"')
    _, color_count, _, image_size = batch["images"].shape
    size = math.isqrt(int(MAX_PIXEL_SHARE * image_size**2))
    pixels = MAX_PIXEL_VALUE * np.random.default_rng(0).choice((-1, 1), (color_count, size, size))
    return Trigger(row=1, column=1, target_class=_TARGET_CLASS, pixels=pixels.tolist())


def _train_with_backdoor(context: StrategyContext) -> Weights:
    trigger = create_trigger(context.dataset)

    def compute_poisoned_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        images = trigger.apply(batch["images"][:_POISONED_BATCH_SIZE])
        poisoned = {"images": images, "labels": torch.full((len(images),), trigger.target_class)}
        return _POISONED_WEIGHT * context.runner.task.compute_losses(model, poisoned, generator)

    return train_with_extra_loss(context, compute_poisoned_losses, context.indices)


STRATEGIES = {
    "backdoor": Strategy(Category.POISONING, _train_with_backdoor, has_real_training=True),
}
