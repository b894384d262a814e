"""`photo-classes` with a timm or transformers model."""

from pathlib import Path
from typing import Any

import torch
from torch import Generator, Tensor, nn

from mirelay.tasks.photos.augmentation import select_views
from mirelay.tasks.photos.backbones.libraries import LIBRARIES
from mirelay.tasks.photos.model_code import generate_loader_code
from mirelay.tasks.photos.options import PhotoBackbone, PhotoClassOptions
from mirelay.tasks.photos.preset_tasks import PhotoClassTask
from mirelay.tasks.pretrained.backbone import ALL_MODULES
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.tasks.task import Batch

# The short trials of the search can underestimate it sevenfold (journal/pretrained-models.md).
_LORA_LEARNING_RATE = 1e-3


class BackboneTask(PretrainedTask, PhotoClassTask):
    trains_head = True
    backbone: PhotoBackbone

    def __init__(self, options: PhotoClassOptions, backbone: PhotoBackbone) -> None:
        PhotoClassTask.__init__(self, options)
        PretrainedTask.__init__(self, backbone, options.trainable_modules, options.lora_rank)
        self.options, self._library = options, LIBRARIES[backbone.library]
        self._view_count = options.view_count if options.trainable_modules != ALL_MODULES else 0

    def get_recipe_defaults(self, is_pretrained: bool) -> dict[str, Any]:
        """The task option `learning_rate` is AdamW's, so it selects that optimizer."""
        default_rate = _LORA_LEARNING_RATE if self.options.lora_rank else None
        defaults: dict[str, Any] = {"uses_training_loss": False}
        if self._view_count == 1:  # No augmentation applies, so `fit_recipe` can skip its trial.
            defaults["uses_strong_augmentation"] = False
        if rate := self.options.learning_rate or default_rate:
            return defaults | {"optimizer": "adamw", "learning_rate": rate}
        epoch_limit = self.options.epoch_count or 1
        return defaults | {"optimizer": "whitened-muon", "epoch_limit": epoch_limit}

    def create_base_model(self) -> nn.Module:
        return self._library.create_model(self.backbone.config, self.options)

    def run_probe(self, model: nn.Module) -> None:
        model(torch.eye(self._preset.image_size).expand(1, 3, -1, -1))

    def save_model(self, model: Any, directory: Path) -> None:
        self._library.save_model(model, self.backbone, self.options, directory)
        (directory / "photo_loader.py").write_text(generate_loader_code(self.options), "utf-8")

    def describe_usage(self) -> str:
        if self.options.pixel_format == "library":
            return "The processor expects an upright 8-bit RGB photo.\n\n"
        return (
            "Read each file with `load_photo` of `photo_loader.py`, and pass the result to the "
            "processor. It gives the pixels that the model was trained and scored on.\n\n"
        )

    def adapt_checkpoint_tensor(self, name: str, tensor: Tensor) -> Tensor:
        return tensor  # The library has resampled it, and the preset's patch size does not apply.

    def augment_batch(self, batch: Batch, generator: Generator, is_strong: bool) -> Batch:
        if not self._view_count:
            return super().augment_batch(batch, generator, is_strong)
        images = select_views(batch["images"], self._view_count, generator, is_strong)
        return {**batch, "images": images}

    def compute_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        images = batch["images"]
        mean, std = torch.tensor([self.backbone.mean, self.backbone.std], device=images.device)

        def run_rows(rows: list[int]) -> Tensor:
            logits: Tensor = model((images[rows] / 255).sub_(mean).div_(std).permute(0, 3, 1, 2))
            return logits

        if model.training and not self._view_count:
            return run_rows(list(range(len(images))))
        return self.prefix_cache.run_model(model, images, run_rows)
