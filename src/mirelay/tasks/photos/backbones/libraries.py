"""One interface to timm and transformers. Each is imported on first use."""

import json
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import torch
from msgspec.structs import replace
from PIL import Image
from torch import Tensor, nn

from mirelay.tasks.photos.backbones.extras import import_extra
from mirelay.tasks.photos.options import Backbone, PhotoClassOptions
from mirelay.tasks.task import TaskError


class PretrainedModel(NamedTuple):
    model: nn.Module
    config: dict[str, Any]
    image_size: int
    mean: list[float]
    std: list[float]


class Library(Protocol):
    def load_model(self, directory: Path, options: PhotoClassOptions) -> PretrainedModel:
        """Adapt the model in `directory` to the `class_names` and `image_size` of `options`."""

    def create_model(self, config: Mapping[str, Any], options: PhotoClassOptions) -> nn.Module:
        """Return a model with random weights that returns logits. `config` is untrusted."""

    def save_model(
        self, model: Any, backbone: Backbone, options: PhotoClassOptions, directory: Path
    ) -> None:
        """Write the weights, the class names and the preprocessing."""


class _Timm:
    def load_model(self, directory: Path, options: PhotoClassOptions) -> PretrainedModel:
        timm = import_extra("timm")
        arguments = timm.models.resolve_model_input_args(
            f"local-dir:{directory}", {"img_size": options.image_size}
        )
        model = timm.create_model(
            **arguments, pretrained=True, num_classes=len(options.class_names)
        )
        defaults, model_args = model.pretrained_cfg, timm.models.get_model_args(model)
        if defaults.get("num_classes") != len(options.class_names):
            _clear_additional_heads(model, defaults.get("classifier"), options)
        return PretrainedModel(
            model,
            {"architecture": defaults["architecture"], "model_args": model_args},
            options.image_size or defaults["input_size"][-1],
            defaults["mean"],
            defaults["std"],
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
        self, model: Any, backbone: Backbone, options: PhotoClassOptions, directory: Path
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


def _clear_additional_heads(
    model: nn.Module, names: str | Sequence[str] | None, options: PhotoClassOptions
) -> None:
    """A distilled model averages two new heads. Only the last one is always trained."""
    if not options.lora_rank and options.trainable_modules == ("*",):
        return
    additional_names = () if names is None or isinstance(names, str) else names[:-1]
    for name, parameter in model.named_parameters():
        if name.rpartition(".")[0] in additional_names:
            nn.init.zeros_(parameter)


class _Transformers:
    def load_model(self, directory: Path, options: PhotoClassOptions) -> PretrainedModel:
        transformers = import_extra("transformers")
        # Processors configure their scaling in several ways, so it is measured.
        processor = transformers.AutoImageProcessor.from_pretrained(
            directory, trust_remote_code=False
        )
        images = [Image.new("RGB", (256, 256), color) for color in ("black", "white")]
        pixels = processor(images, return_tensors="pt")["pixel_values"]
        black, white = pixels.flatten(2).median(dim=2).values
        image_size = options.image_size or pixels.shape[-1]
        original, report = transformers.AutoModelForImageClassification.from_pretrained(
            directory,
            id2label=dict(enumerate(options.class_names)),
            output_loading_info=True,
            ignore_mismatched_sizes=True,
            dtype=torch.float32,
            use_safetensors=True,
            trust_remote_code=False,
        )
        new_names = {*report["missing_keys"], *(key[0] for key in report["mismatched_keys"])}
        for name in sorted(new_names):
            if name.startswith(f"{original.base_model_prefix}."):
                raise ValueError(f"the tensor {name} is missing or has another shape")
        head_names = [
            name
            for name, module in original.named_modules()
            if isinstance(module, nn.Linear) and module.out_features == len(options.class_names)
        ]
        new_head_names = [name for name in head_names[:-1] if f"{name}.weight" in new_names]
        _clear_additional_heads(original, new_head_names + head_names[-1:], options)
        fields = json.loads(original.config.to_json_string(use_diff=False))
        config = _select_architecture(fields, image_size)
        config["architectures"] = [type(original).__name__]
        model = self.create_model(config, replace(options, image_size=image_size))
        tensors = original.state_dict()
        for name, tensor in model.state_dict().items():
            if tensors[name].shape != tensor.shape:
                tensors[name] = _resample_positions(original, name, tensor, image_size)
        model.load_state_dict(tensors)
        std = 1 / (white - black)
        return PretrainedModel(model, config, image_size, (-black * std).tolist(), std.tolist())

    def create_model(self, config: Mapping[str, Any], options: PhotoClassOptions) -> nn.Module:
        transformers = import_extra("transformers")
        if config["model_type"] == "timm_wrapper":
            raise TaskError("model_type='timm_wrapper' is unsupported; name the timm model itself")
        model: nn.Module = transformers.AutoModelForImageClassification.from_config(
            transformers.AutoConfig.for_model(
                **_select_architecture(config, options.image_size),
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
        self, model: Any, backbone: Backbone, options: PhotoClassOptions, directory: Path
    ) -> None:
        model.save_pretrained(directory)
        import_extra("transformers").BitImageProcessorPil(
            size={"shortest_edge": options.image_size},
            crop_size={"height": options.image_size, "width": options.image_size},
            resample=Image.Resampling.BICUBIC,
            image_mean=backbone.mean,
            image_std=backbone.std,
        ).save_pretrained(directory)


def _select_architecture(config: Mapping[str, Any], image_size: int | None) -> dict[str, Any]:
    """Keep only the model type's own fields. Others can name remote code or a kernel on the hub."""
    transformers = import_extra("transformers")
    config_type = transformers.CONFIG_MAPPING[config["model_type"]]
    common_keys = transformers.PreTrainedConfig.__dataclass_fields__
    fields = {"model_type": config["model_type"]}
    for key, value in config.items():
        if key in config_type.sub_configs:
            fields[key] = value and _select_architecture(value, image_size)
        elif key in config_type.__dataclass_fields__ and key not in common_keys:
            fields[key] = image_size if key == "image_size" and isinstance(value, int) else value
    return fields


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
