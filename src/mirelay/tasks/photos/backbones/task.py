"""`photo-classes` with a timm or transformers model."""

from typing import Any

import torch
from blake3 import blake3
from torch import Tensor, nn

from mirelay.tasks.photos.backbones.extras import import_extra
from mirelay.tasks.photos.backbones.libraries import LIBRARIES
from mirelay.tasks.photos.backbones.tuning import configure_tuning
from mirelay.tasks.photos.options import Backbone, PhotoClassOptions
from mirelay.tasks.photos.tasks import PhotoClassTask
from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.task import Batch

# The short trials of the search can underestimate it sevenfold (journal/pretrained-models.md).
_LORA_LEARNING_RATE = 1e-3


class BackboneTask(PhotoClassTask):
    def __init__(self, options: PhotoClassOptions, backbone: Backbone) -> None:
        super().__init__(options)
        self.options, self.backbone = options, backbone
        self._installed_version = import_extra(backbone.library).__version__
        if options.lora_rank is not None:
            import_extra("peft")

    def get_recipe_defaults(self, is_pretrained: bool) -> dict[str, Any]:
        """Without a `learning_rate` or adapters, `fit_recipe` searches for a rate."""
        default_rate = _LORA_LEARNING_RATE if self.options.lora_rank else None
        rate = self.options.learning_rate or default_rate
        defaults = {"optimizer": "adamw", "uses_training_loss": False}
        return defaults | ({"learning_rate": rate} if rate else {})

    def create_model(self) -> nn.Module:
        backbone = self.backbone
        with report_library_errors(
            f"Cannot build {backbone.name}, which the network describes for {backbone.library} "
            f"{backbone.library_version}, with version {self._installed_version}"
        ):
            model = LIBRARIES[backbone.library].create_model(backbone.config, self.options)
            if hash_tensor_shapes(model) != backbone.shapes_hash:
                raise ValueError("the tensors have other names or shapes")
        return configure_tuning(model, self.options)

    def adapt_checkpoint_tensor(self, name: str, tensor: Tensor) -> Tensor:
        return tensor  # The library has resampled it, and the preset's patch size does not apply.

    def compute_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        images = batch["images"]
        mean, std = torch.tensor([self.backbone.mean, self.backbone.std], device=images.device)
        logits: Tensor = model(((images / 255 - mean) / std).permute(0, 3, 1, 2))
        return logits


def hash_tensor_shapes(model: nn.Module) -> str:
    shapes = sorted((name, list(tensor.shape)) for name, tensor in model.state_dict().items())
    return blake3(repr(shapes).encode()).hexdigest(8)
