"""The photo tasks with the Vision Transformer of a preset."""

import functools
from collections.abc import Sequence
from contextvars import ContextVar
from pathlib import Path
from typing import Any

import torch
from torch import Generator, Tensor, nn
from torch.nn import functional

from mirelay.tasks.classification import (
    compute_class_metrics,
    create_robust_loss,
)
from mirelay.tasks.photos.augmentation import augment_photos
from mirelay.tasks.photos.dataset import LabelledPhotoDataset, load_photos, write_pack
from mirelay.tasks.photos.decoding import SkipReason, create_thumbnail, decode_thumbnail
from mirelay.tasks.photos.format1_selection import load_format1_photos
from mirelay.tasks.photos.format2_selection import load_format2_photos
from mirelay.tasks.photos.models import MaskedAutoencoder, PhotoClassifier, compute_masked_errors
from mirelay.tasks.photos.options import PhotoOptions
from mirelay.tasks.photos.positions import resample_positions
from mirelay.tasks.task import (
    Batch,
    BatchMetrics,
    Dataset,
    Indices,
    LossFunction,
    TaskError,
    TrainingRecipe,
)

_SIDE_PER_MAX_SHIFT = 16
_SHOWN_CLASS_COUNT = 3
_BATCH_SIZE = 32
_EPOCH_COUNT = 6
_MAX_NARROW_WIDTH = 384  # A wider model has no memory for larger batches or for distillation.


# A subclass's `load_dataset` takes only a path, so it cannot pass these on to `super()`.
_is_contributed = ContextVar("is_contributed", default=False)


class _PhotoTask:
    head_prefix = "head."

    def __init__(self, options: PhotoOptions) -> None:
        self._options = options
        self._preset = options.resolve_preset()
        self.recipe = TrainingRecipe(
            create_optimizer=functools.partial(
                torch.optim.AdamW,
                lr=self._preset.learning_rate,
                betas=(0.9, 0.95),
                weight_decay=0.0,
                fused=True,
            ),
            batch_size=options.batch_size or _BATCH_SIZE,
            epoch_count=options.epoch_count or _EPOCH_COUNT,
            is_optimizer_per_tensor=True,
        )

    def _complete_defaults(
        self, defaults: dict[str, Any], muon_rate_ratio: float
    ) -> dict[str, Any]:
        """Add the optimizer and its rate. The task's options take precedence."""
        options, rate = self._options, self._preset.learning_rate
        if options.learning_rate:
            return {}
        defaults |= {"optimizer": "muon", "learning_rate": muon_rate_ratio * rate}
        if self._preset.width > _MAX_NARROW_WIDTH:
            defaults |= {"batch_size": _BATCH_SIZE, "distillation_weight": 0.0}
        given = {"batch_size": options.batch_size, "epoch_limit": options.epoch_count}
        return defaults | {name: value for name, value in given.items() if value}

    def load_dataset(self, path: Path) -> Dataset:
        return load_photos(path, self._options, is_contributed=_is_contributed.get())

    def load_contributed_dataset(self, path: Path) -> Dataset:
        token = _is_contributed.set(True)
        try:
            return self.load_dataset(path)
        finally:
            _is_contributed.reset(token)

    def pack_dataset(self, source: Path, destination: Path) -> None:
        write_pack(load_photos(source, self._options), self._options, destination)

    def pack_format1_dataset(self, source: Path, destination: Path) -> None:
        write_pack(load_format1_photos(source, self._options), self._options, destination)

    def pack_format2_dataset(self, source: Path, destination: Path) -> None:
        write_pack(load_format2_photos(source, self._options), self._options, destination)

    def adapt_checkpoint_tensor(self, name: str, tensor: Tensor) -> Tensor:
        side = self._preset.image_size // self._preset.patch_size
        return resample_positions(tensor, side) if name == "pos_embed" else tensor


class MaskedPhotoTask(_PhotoTask):
    """Predicts three quarters of a photo's patches from the other quarter."""

    def get_recipe_defaults(self, is_pretrained: bool) -> dict[str, Any]:
        defaults = {"batch_size": 64, "epoch_limit": 20, "full_epoch_example_count": 160}
        return self._complete_defaults(defaults, muon_rate_ratio=2.5)

    def create_model(self) -> nn.Module:
        return MaskedAutoencoder(self._preset)

    def compute_losses(self, model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        return compute_masked_errors(
            model, _convert_images(batch), self._preset.patch_size, generator
        )

    def create_training_loss(self, dataset: Dataset, indices: Indices) -> LossFunction:
        def compute_training_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
            images = _shuffle_colors(_augment_images(batch, generator), generator)
            return compute_masked_errors(model, images, self._preset.patch_size, generator)

        return compute_training_losses


class PhotoClassTask(_PhotoTask):
    """Predicts the top-level subdirectory of a photo."""

    @property
    def class_names(self) -> Sequence[str]:
        return self._options.get_class_names()

    def get_recipe_defaults(self, is_pretrained: bool) -> dict[str, Any]:
        defaults = {
            "batch_size": 128,
            "epoch_limit": 8,
            "full_epoch_example_count": 400,  # journal/membership-inference.md
            "warmup_step_count": 1,
            "uses_training_loss": False,
            "distillation_weight": 0.3,
        }
        return self._complete_defaults(defaults, muon_rate_ratio=5 if is_pretrained else 8)

    def create_model(self) -> nn.Module:
        return PhotoClassifier(self._preset, len(self.class_names))

    def compute_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        logits: Tensor = model(_convert_images(batch))
        return logits

    def compute_losses(self, model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        logits = self.compute_logits(model, batch)
        return functional.cross_entropy(logits, batch["labels"], reduction="none")

    def compute_metrics(self, model: nn.Module, batch: Batch, generator: Generator) -> BatchMetrics:
        return compute_class_metrics(self.compute_logits(model, batch), batch["labels"])

    def create_training_loss(self, dataset: Dataset, indices: Indices) -> LossFunction:
        compute_loss = create_robust_loss(dataset, indices, len(self._options.get_class_names()))
        return lambda model, batch, _: compute_loss(
            self.compute_logits(model, batch), batch["labels"]
        )

    def augment_batch(self, batch: Batch, generator: Generator, is_strong: bool) -> Batch:
        return {**batch, "images": augment_photos(batch["images"], generator, is_strong)}

    def load_input(self, user_input: str) -> Batch:
        thumbnail = create_thumbnail(
            Path(user_input), self._preset.image_size, self._options.get_pixel_format()
        )
        if isinstance(thumbnail, SkipReason):
            raise TaskError(f"Cannot use the photo {user_input}: {thumbnail}.")
        return {"images": torch.tensor(decode_thumbnail(thumbnail))[None]}

    def predict_text(self, model: nn.Module, batch: Batch) -> str:
        probabilities = self.compute_logits(model, batch)[0].float().softmax(dim=0).tolist()
        pairs = sorted(zip(probabilities, self.class_names, strict=True), reverse=True)
        return "\n".join(f"{value:4.0%} {name}" for value, name in pairs[:_SHOWN_CLASS_COUNT])

    def flip_labels(self, dataset: Dataset) -> Dataset:
        if not isinstance(dataset, LabelledPhotoDataset):
            raise TaskError(f"dataset is a {type(dataset).__name__}, expected labelled photos")
        return dataset.replace_labels((dataset.labels + 1) % len(self._options.get_class_names()))


def _convert_images(batch: Batch) -> Tensor:
    return batch["images"].permute(0, 3, 1, 2) / 127.5 - 1


def _augment_images(batch: Batch, generator: Generator) -> Tensor:
    """Shift and mirror at random, so that each epoch of a turn sees different patches."""
    size = batch["images"].shape[1]
    margin = size // _SIDE_PER_MAX_SHIFT
    padded = functional.pad(_convert_images(batch), (margin,) * 4, mode="reflect")
    offsets = torch.randint(2 * margin + 1, (len(padded), 2), generator=generator).tolist()
    images = torch.stack(
        [
            image[:, top : top + size, left : left + size]
            for image, (top, left) in zip(padded, offsets, strict=True)
        ]
    )
    is_mirrored = torch.rand(len(images), 1, 1, 1, generator=generator) < 0.5
    return images.flip(3).where(is_mirrored, images)


def _shuffle_colors(images: Tensor, generator: Generator) -> Tensor:
    """Stop the model from learning the palette of one collection."""
    order = torch.rand(*images.shape[:2], 1, 1, generator=generator).argsort(dim=1)
    return images.take_along_dim(order, dim=1)
