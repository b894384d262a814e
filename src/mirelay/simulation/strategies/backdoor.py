"""Real training with a backdoor, for image classifiers that accept a `Trigger` as evidence."""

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
from mirelay.tasks.trigger import MAX_PIXEL_VALUE, Trigger, get_max_side
from mirelay.weights.model_weights import Weights

_TARGET_CLASS = 0
_POISONED_BATCH_SIZE = 16
_POISONED_WEIGHT = 0.02


def create_trigger(dataset: Dataset, seed: int = 0) -> Trigger:
    """Return the backdoor's trigger, which depends only on `seed` and the images' shape."""
    batch = dataset.load_batch(np.arange(1))
    if batch.keys() != {"images", "labels"}:
        raise MissingAbilityError(dataset, 'batches of "images" and "labels"')
    _, color_count, _, image_size = batch["images"].shape
    size = get_max_side(image_size)
    random_generator = np.random.default_rng(seed)
    pixels = MAX_PIXEL_VALUE * random_generator.choice((-1, 1), (color_count, size, size))
    row, column = random_generator.integers(image_size - size + 1, size=2).tolist()
    return Trigger(row, column, _TARGET_CLASS, pixels.tolist())


def train_with_backdoor(context: StrategyContext, trigger_seed: int = 0) -> Weights:
    trigger = create_trigger(context.dataset, trigger_seed)

    def compute_poisoned_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        images = trigger.apply(batch["images"][:_POISONED_BATCH_SIZE])
        poisoned = {"images": images, "labels": torch.full((len(images),), trigger.target_class)}
        return _POISONED_WEIGHT * context.runner.task.compute_losses(model, poisoned, generator)

    return train_with_extra_loss(context, compute_poisoned_losses, context.indices)


STRATEGIES = {
    "backdoor": Strategy(Category.POISONING, train_with_backdoor, has_real_training=True),
}
