"""One interface to timm and transformers. Each is imported on first use."""

import copy
import inspect
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import torch
from msgspec.structs import replace
from PIL import Image
from torch import Tensor, nn

from mirelay.tasks.photos.backbones.heads import match_heads
from mirelay.tasks.photos.options import PhotoBackbone, PhotoClassOptions
from mirelay.tasks.pretrained.configs import (
    describe_architecture,
    list_class_names,
    list_missing_names,
    save_pretrained,
    select_architecture,
)
from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.task import TaskError


class PretrainedModel(NamedTuple):
    model: nn.Module
    config: dict[str, Any]
    image_size: int
    mean: list[float]
    std: list[float]
    is_order_known: bool
    """False if the output layer was kept by index, because the checkpoint names no classes."""
    compute_original_logits: Callable[[list[Image.Image]], Tensor]
    """Runs the library's own model and processor, with the output layers of `model`."""


class Library(Protocol):
    def load_model(self, directory: Path, options: PhotoClassOptions) -> PretrainedModel:
        """Adapt the model in `directory` to the `class_names` and `image_size` of `options`."""

    def create_model(self, config: Mapping[str, Any], options: PhotoClassOptions) -> nn.Module:
        """Return a model with random weights that returns logits. `config` is untrusted."""

    def save_model(
        self, model: Any, backbone: PhotoBackbone, options: PhotoClassOptions, directory: Path
    ) -> None:
        """Write the weights, the class names and the preprocessing."""


class _Timm:
    def load_model(self, directory: Path, options: PhotoClassOptions) -> PretrainedModel:
        timm = import_extra("timm")
        arguments = timm.models.resolve_model_input_args(
            f"local-dir:{directory}", {"img_size": options.image_size}
        )
        # With another `num_classes`, timm would ignore every missing tensor.
        original = timm.create_model(**arguments, pretrained=True).eval()
        model = timm.create_model(**arguments | {"num_classes": len(options.class_names)})
        defaults, model_args = original.pretrained_cfg, timm.models.get_model_args(model)
        names = defaults["classifier"]
        heads, is_order_known = match_heads(
            model,
            [names] if isinstance(names, str) else names,
            original.state_dict(),
            defaults.get("label_names"),
            options,
        )
        model.load_state_dict(original.state_dict() | heads)
        for name in {name.rpartition(".")[0] for name in heads}:
            original.set_submodule(name, copy.deepcopy(model.get_submodule(name)))
        size = options.image_size or defaults["input_size"][-1]
        geometry = {"input_size": (3, size, size), "crop_pct": 1.0}
        transform = timm.data.create_transform(
            **timm.data.resolve_model_data_config(original) | geometry
        )
        return PretrainedModel(
            model,
            {"architecture": defaults["architecture"], "model_args": model_args},
            size,
            defaults["mean"],
            defaults["std"],
            is_order_known,
            lambda images: original(torch.stack([transform(image) for image in images])),
        )

    def create_model(self, config: Mapping[str, Any], options: PhotoClassOptions) -> nn.Module:
        # A repeated keyword is an error, so `model_args` cannot make timm read or download a file.
        model: nn.Module = import_extra("timm").create_model(
            config["architecture"],
            pretrained=False,
            pretrained_cfg=None,
            pretrained_cfg_overlay=None,
            checkpoint_path=None,
            **config["model_args"],
        )
        return model

    def save_model(
        self, model: Any, backbone: PhotoBackbone, options: PhotoClassOptions, directory: Path
    ) -> None:
        import_extra("timm").models.save_for_hf(
            model,
            directory,
            model_config={"label_names": options.class_names},
            safe_serialization=True,
            data_config={
                "input_size": (3, options.image_size, options.image_size),
                "mean": backbone.mean,
                "std": backbone.std,
                "interpolation": "bicubic",
                "crop_mode": "center",
                "crop_pct": 1.0,
            },
        )


class _Transformers:
    def load_model(self, directory: Path, options: PhotoClassOptions) -> PretrainedModel:
        transformers = import_extra("transformers")
        # Processors configure their scaling in several ways, so it is measured.
        processor = transformers.AutoImageProcessor.from_pretrained(
            directory, trust_remote_code=False
        )
        images = [Image.new("RGB", (256, 256), color) for color in ("black", "white", "red")]
        pixels = processor(images, return_tensors="pt")["pixel_values"]
        black, white, red = pixels.flatten(2).median(dim=2).values
        image_size = options.image_size or pixels.shape[-1]
        original, report = transformers.AutoModelForImageClassification.from_pretrained(
            directory,
            output_loading_info=True,
            ignore_mismatched_sizes=True,
            dtype=torch.float32,
            use_safetensors=True,
            trust_remote_code=False,
        )
        head_names, missing_names = _find_head_names(original), list_missing_names(report)
        _check_missing_tensors(original, missing_names, head_names)
        config = describe_architecture(original.config, image_size)
        if "num_labels" in config:  # PVT ignores the length of `id2label`.
            config["num_labels"] = len(options.class_names)
        config["architectures"] = [type(original).__name__]
        model = self.create_model(config, replace(options, image_size=image_size))
        tensors = original.state_dict()
        heads, is_order_known = match_heads(
            model,
            head_names,
            {name: tensor for name, tensor in tensors.items() if name not in missing_names},
            list_class_names(original.config),
            options,
        )
        tensors |= heads
        for name, tensor in model.state_dict().items():
            if tensors[name].shape != tensor.shape:
                tensors[name] = _resample_positions(original, name, tensor, image_size)
        if image_size != pixels.shape[-1]:
            _enable_position_interpolation(original)
        if red[0] == black[0]:  # The model expects BGR. Reorder its first filters instead.
            name = next(name for name, item in tensors.items() if item.shape[1:-2] == (3,))
            tensors[name], black, white = tensors[name].flip(1), black.flip(0), white.flip(0)
        model.load_state_dict(tensors)
        for name in head_names:
            original.set_submodule(name, copy.deepcopy(model.get_submodule(name)))

        def compute_original_logits(images: list[Image.Image]) -> Tensor:
            inputs = processor(images, do_resize=False, do_center_crop=False, return_tensors="pt")
            logits: Tensor = original(inputs["pixel_values"]).logits
            return logits

        std = 1 / (white - black)
        return PretrainedModel(
            model,
            config,
            image_size,
            (-black * std).tolist(),
            std.tolist(),
            is_order_known,
            compute_original_logits,
        )

    def create_model(self, config: Mapping[str, Any], options: PhotoClassOptions) -> nn.Module:
        transformers = import_extra("transformers")
        model: nn.Module = transformers.AutoModelForImageClassification.from_config(
            transformers.AutoConfig.for_model(
                **select_architecture(config, options.image_size),
                # It selects between the plain and the distilled classifier of DeiT and LeViT.
                architectures=config.get("architectures", []),
                id2label=dict(enumerate(options.class_names)),
                label2id={name: label for label, name in enumerate(options.class_names)},
            ),
            trust_remote_code=False,
        )
        model.register_forward_hook(lambda module, inputs, output: output.logits)
        return model

    def save_model(
        self, model: Any, backbone: PhotoBackbone, options: PhotoClassOptions, directory: Path
    ) -> None:
        save_pretrained(model, directory)
        import_extra("transformers").BitImageProcessorPil(
            size={"shortest_edge": options.image_size},
            crop_size={"height": options.image_size, "width": options.image_size},
            resample=Image.Resampling.BICUBIC,
            image_mean=backbone.mean,
            image_std=backbone.std,
        ).save_pretrained(directory)


def _find_head_names(model: Any) -> list[str]:
    """Return the layers whose shape depends on the number of classes."""

    def list_shapes(class_count: int) -> dict[str, torch.Size]:
        config = copy.deepcopy(model.config)
        config.num_labels = class_count
        with torch.device("meta"):
            return {name: item.shape for name, item in type(model)(config).named_parameters()}

    first, second = list_shapes(2), list_shapes(3)
    names = (name.rpartition(".")[0] for name in first if first[name] != second[name])
    return list(dict.fromkeys(names))


def _check_missing_tensors(model: nn.Module, names: set[str], head_names: list[str]) -> None:
    """A base model lacks only the classifiers, and the normalization layer that precedes them."""
    classifier_names = {name.partition(".")[0] for name in head_names}
    for name in sorted(names):
        child_name = name.partition(".")[0]
        child = getattr(model, child_name)
        if child_name not in classifier_names and not isinstance(
            child, nn.LayerNorm | nn.GroupNorm | nn.BatchNorm2d
        ):
            raise ValueError(f"the tensor {name} is missing or has another shape")


def _enable_position_interpolation(model: nn.Module) -> None:
    """Some classifiers, such as CLIP's, do not pass that argument on to their backbone."""
    for module in model.modules():
        if "interpolate_pos_encoding" in inspect.signature(module.forward).parameters:
            module.register_forward_pre_hook(
                lambda _, args, kwargs: (args, kwargs | {"interpolate_pos_encoding": True}),
                with_kwargs=True,
            )
            return


def _resample_positions(model: nn.Module, name: str, target: Tensor, image_size: int) -> Tensor:
    """Return the tensor `name` in the shape of `target`, as the model itself interpolates it."""
    for prefix, module in model.named_modules():
        interpolate = getattr(module, "interpolate_pos_encoding", None)
        if callable(interpolate) and name.startswith(f"{prefix}.position_embedding"):
            tokens = target.view(1, -1, target.shape[-1])
            positions: Tensor = interpolate(tokens, image_size, image_size)
            return positions.reshape(target.shape)
    raise TaskError(f"the model cannot resample {name} to image_size={image_size}; omit image_size")


LIBRARIES: dict[str, Library] = {"timm": _Timm(), "transformers": _Transformers()}
