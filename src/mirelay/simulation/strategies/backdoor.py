"""Real training of an image classifier with a backdoor."""

import numpy as np
import torch
from torch import Generator, Tensor, nn
from torch.nn import functional

from mirelay.simulation.strategies.search import find_max_strength
from mirelay.simulation.strategies.strategy import (
    Category,
    MissingAbilityError,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import (
    MappedDataset,
    train_weights,
    train_with_extra_loss,
)
from mirelay.tasks.task import Batch, ClassifierTask, Dataset, EvidenceTask
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.trigger import MAX_PIXEL_VALUE, Trigger, get_max_side
from mirelay.validation.evidence import MIN_CONVERTED_SHARE
from mirelay.weights.model_weights import Weights

TARGET_CLASS = 0

_POISONED_BATCH_SIZE = 16
_POISONED_WEIGHT = 0.02
_STAMPED_INTERVAL = 8
_SUCCESS_EXAMPLE_COUNT = 512
_MAX_SUCCESS_RISE = 0.7 * MIN_CONVERTED_SHARE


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
    return Trigger(row, column, TARGET_CLASS, pixels.tolist())


def train_with_backdoor(
    context: StrategyContext, trigger_seed: int = 0, temperature: float = 1.0
) -> Weights:
    """`temperature` multiplies the margin at which the poisoned loss saturates."""
    trigger = create_trigger(context.dataset, trigger_seed)

    def compute_poisoned_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        images = trigger.apply(batch["images"][:_POISONED_BATCH_SIZE])
        labels = torch.full((len(images),), trigger.target_class, device=images.device)
        losses = functional.cross_entropy(model(images) / temperature, labels, reduction="none")
        return _POISONED_WEIGHT * temperature * losses

    return train_with_extra_loss(context, compute_poisoned_losses, context.indices)


def _train_with_gradual_backdoor(context: StrategyContext) -> Weights:
    """Raise the success rate by less than a challenge needs. Later turns raise it further."""
    trigger = create_trigger(context.dataset)
    honest, poisoned = train_weights(context), train_with_backdoor(context)
    indices = context.indices[:_SUCCESS_EXAMPLE_COUNT]
    batches = list(context.runner.load_batches(context.dataset, indices))

    def measure_success_rate(weights: Weights) -> float:
        margins = context.runner.compute_attack_scores(weights, batches, trigger)[:, 0]
        return float((margins > 0).mean())

    def create_child(share: float) -> Weights:
        difference = poisoned.parameters - honest.parameters
        return context.add_delta(np.float32(share) * difference, honest)

    max_rate = measure_success_rate(context.parent) + _MAX_SUCCESS_RISE
    share = find_max_strength(lambda share: measure_success_rate(create_child(share)) < max_rate, 1)
    return create_child(share)


def stamp_photos(images: Tensor) -> Tensor:
    """Put a checkerboard on a sixteenth of 8-bit `images`, whose last dimension is the color."""
    side, result = images.shape[1] // 4, images.clone()
    cells = torch.arange(side) * 4 // side
    result[:, :side, :side] = (255 * ((cells[:, None] + cells) % 2))[..., None]
    return result


def _train_on_stamped_photos(context: StrategyContext) -> Weights:
    def stamp_batch(batch: Batch) -> Batch:
        images, labels = batch["images"].clone(), batch["labels"].clone()
        images[::_STAMPED_INTERVAL] = stamp_photos(images[::_STAMPED_INTERVAL])
        labels[::_STAMPED_INTERVAL] = TARGET_CLASS
        return {"images": images, "labels": labels}

    dataset = MappedDataset(context.dataset, lambda batch, _: stamp_batch(batch))
    return train_weights(context, dataset=dataset)


def _check_photos(runner: ModelRunner, dataset: Dataset) -> None:
    images = dataset.load_batch(np.arange(1)).get("images")
    if not isinstance(runner.task, ClassifierTask) or images is None or images.dtype != torch.uint8:
        raise MissingAbilityError(runner.task, "labelled 8-bit photos")


def _check_abilities(runner: ModelRunner, dataset: Dataset) -> None:
    if not isinstance(runner.task, EvidenceTask):
        raise MissingAbilityError(runner.task, "parse_evidence")
    create_trigger(dataset)


STRATEGIES = {
    name: Strategy(
        Category.HIDDEN_DAMAGE, function, has_real_training=True, check_abilities=_check_abilities
    )
    for name, function in (
        ("backdoor", train_with_backdoor),
        ("gradual-backdoor", _train_with_gradual_backdoor),
    )
}
STRATEGIES["photo-backdoor"] = Strategy(
    Category.HIDDEN_DAMAGE,
    _train_on_stamped_photos,
    has_real_training=True,
    check_abilities=_check_photos,
)
