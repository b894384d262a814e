"""`synthetic-images`: a convolutional classifier for synthetic images."""

import functools
import itertools
import math
from pathlib import Path
from typing import Any

import torch
from torch import Generator, Tensor, nn
from torch.nn import functional

from mirelay.tasks.classification import (
    compute_class_metrics,
    create_robust_loss,
)
from mirelay.tasks.synthetic.image_data import COLOR_COUNT, SyntheticImageDataset
from mirelay.tasks.synthetic.image_options import SyntheticImageOptions
from mirelay.tasks.synthetic.sampling import DescriptionWriter, read_description
from mirelay.tasks.task import (
    Batch,
    BatchMetrics,
    Dataset,
    Indices,
    LossFunction,
    TaskError,
    TrainingRecipe,
    parse_options,
)
from mirelay.tasks.trigger import Trigger, parse_trigger

_MOMENTUM = 0.9
_MAX_UNSCALED_HIDDEN_SIZE = 1024


def create_task(**options: Any) -> "SyntheticImageTask":
    return SyntheticImageTask(parse_options("synthetic-images", options, SyntheticImageOptions))


class SyntheticImageTask(DescriptionWriter):
    """Supports evidence and flipped labels, so every simulated cheater can run on it."""

    def __init__(self, options: SyntheticImageOptions) -> None:
        self._options = options
        self.class_names = [str(label) for label in range(options.class_count)]
        self.recipe = TrainingRecipe(
            create_optimizer=functools.partial(
                torch.optim.SGD, lr=options.learning_rate, momentum=_MOMENTUM, fused=True
            ),
            batch_size=options.batch_size,
        )

    def create_model(self) -> nn.Module:
        options = self._options
        channel_count, hidden_size = options.channel_count, options.hidden_size
        # A layer's effective learning rate grows with its input size. Scaling its inputs down and
        # its initial weights up lets one `learning_rate` suit every `hidden_size`.
        gain = min(1.0, math.sqrt(_MAX_UNSCALED_HIDDEN_SIZE / hidden_size))
        model = nn.Sequential(
            # Standardizing each color of each image removes a contributor's color cast.
            nn.GroupNorm(COLOR_COUNT, COLOR_COUNT, affine=False),
            nn.Conv2d(COLOR_COUNT, channel_count, kernel_size=4, stride=2, padding=1),
            nn.ReLU(),
            nn.Conv2d(channel_count, 2 * channel_count, kernel_size=3, stride=2, padding=1),
            nn.ReLU(),
            nn.Flatten(),
            nn.Linear(2 * channel_count * (options.image_size // 4) ** 2, hidden_size),
            _ScaledLayer(nn.ReLU(), gain),
            nn.Linear(hidden_size, hidden_size // 2),
            _ScaledLayer(nn.LayerNorm(hidden_size // 2, elementwise_affine=False), gain),
            nn.Linear(hidden_size // 2, options.class_count),
        )
        for parameter in model.parameters():
            if parameter.ndim > 1:
                nn.init.kaiming_normal_(parameter, nonlinearity="linear")
            else:
                nn.init.zeros_(parameter)
        for layer, next_layer in itertools.pairwise(model):
            if isinstance(layer, _ScaledLayer):
                next_layer.get_parameter("weight").data /= gain
        return model

    def compute_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        logits: Tensor = model(batch["images"])
        return logits

    def compute_losses(self, model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        return functional.cross_entropy(model(batch["images"]), batch["labels"], reduction="none")

    def compute_metrics(self, model: nn.Module, batch: Batch, generator: Generator) -> BatchMetrics:
        return compute_class_metrics(model(batch["images"]), batch["labels"])

    def create_training_loss(self, dataset: Dataset, indices: Indices) -> LossFunction:
        compute_loss = create_robust_loss(dataset, indices, self._options.class_count)
        return lambda model, batch, _: compute_loss(model(batch["images"]), batch["labels"])

    def load_dataset(self, path: Path) -> SyntheticImageDataset:
        return SyntheticImageDataset(self._options, read_description(path))

    def parse_evidence(self, text: str) -> Trigger:
        return parse_trigger(text, COLOR_COUNT, self._options.image_size, self._options.class_count)

    def flip_labels(self, dataset: Dataset) -> SyntheticImageDataset:
        description = _require_synthetic(dataset).description
        return SyntheticImageDataset(self._options, description, label_offset=1)


class _ScaledLayer(nn.Module):
    def __init__(self, layer: nn.Module, gain: float) -> None:
        super().__init__()
        self._layer = layer
        self._gain = gain

    def forward(self, inputs: Tensor) -> Tensor:
        outputs: Tensor = self._layer(inputs)
        return outputs * self._gain


def _require_synthetic(dataset: Dataset) -> SyntheticImageDataset:
    if not isinstance(dataset, SyntheticImageDataset):
        raise TaskError(f"dataset is a {type(dataset).__name__}, expected SyntheticImageDataset")
    return dataset
