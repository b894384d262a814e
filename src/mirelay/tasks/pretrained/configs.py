"""Reads the configurations and loading reports of transformers."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.task import TaskError


def describe_architecture(config: Any, image_size: int | None = None) -> dict[str, Any]:
    return select_architecture(json.loads(config.to_json_string(use_diff=False)), image_size)


def select_architecture(config: Mapping[str, Any], image_size: int | None = None) -> dict[str, Any]:
    """Keep only the model type's own fields. Others can name remote code or a kernel on the hub."""
    transformers = import_extra("transformers")
    config_type = transformers.CONFIG_MAPPING[config["model_type"]]
    if issubclass(config_type, transformers.TimmWrapperConfig):  # Its arguments can name a file.
        raise TaskError("model_type='timm_wrapper' is unsupported; name the timm model itself")
    common_keys = transformers.PreTrainedConfig.__dataclass_fields__
    own_keys = config_type.__dataclass_fields__.keys() - common_keys.keys()
    # A field with an alias is serialized under that, as `num_experts` is as `num_local_experts`.
    own_keys |= {alias for key, alias in config_type.attribute_map.items() if key in own_keys}
    fields = {"model_type": config["model_type"]}
    for key, value in config.items():
        if key in config_type.sub_configs:
            fields[key] = value and select_architecture(value, image_size)
        elif key in own_keys:
            is_resized = image_size and key == "image_size" and isinstance(value, int)
            fields[key] = image_size if is_resized else value
    return fields


def list_class_names(config: Any) -> list[str]:
    """Return no names for the placeholders of transformers."""
    names = [name for _, name in sorted((config.id2label or {}).items())]
    return [] if names[:1] == ["LABEL_0"] else names


def list_missing_names(loading_report: Mapping[str, Any]) -> set[str]:
    """Return the tensors that `from_pretrained` has initialized at random."""
    return {*loading_report["missing_keys"], *(key[0] for key in loading_report["mismatched_keys"])}


def save_pretrained(model: Any, directory: Path) -> None:
    """Make transformers load float32, since a frozen tensor's type would round the trained ones."""
    model.save_pretrained(directory)
    model.config.dtype = "float32"
    model.config.save_pretrained(directory)
