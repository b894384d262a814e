"""Generates a module that builds a photo network's model without Mirelay."""

import math
import textwrap
from collections.abc import Mapping
from importlib import resources
from typing import Any

from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES, PhotoOptions
from mirelay.tasks.task import TaskError, parse_options

_FACTORY_TEMPLATE = """

class NetworkPreset:
{preset_fields}


CLASS_NAMES = {class_names!a}


def create_model() -> nn.Module:
    return {constructor}
"""

# The definitions are local, so that a module which only builds the model needs no Pillow.
_LOADER_TEMPLATE = """def load_photo(path):
    \"""Return the RGB image that the network reads from the file `path`.\"""
{definitions}
    with Image.open(path) as image:
        select_decoding_scale(image, {arguments})
        return Image.open(io.BytesIO(encode_square(image, {arguments})))
"""


def generate_loader_code(options: PhotoOptions) -> str:
    return _LOADER_TEMPLATE.format(
        definitions=textwrap.indent(_read_source("pixels.py").split('"""', 2)[2], 4 * " "),
        arguments=f"{options.resolve_preset().image_size}, {options.get_pixel_format()!a}",
    )


def _read_source(file_name: str) -> str:
    return resources.files("mirelay.tasks.photos").joinpath(file_name).read_text("utf-8")


def generate_model_code(task_name: str, options: Mapping[str, Any]) -> str:
    """The code is this installation's. The network supplies only validated literals."""
    if task_name not in PHOTO_OPTION_TYPES:
        raise TaskError(
            f"--code supports {' and '.join(PHOTO_OPTION_TYPES)}, but the network's task is "
            f"{task_name!r}. Its own `create_model` builds the model."
        )
    if "backbone" in options:
        raise TaskError("The model's own library builds it. Use --model-directory, not --code.")
    photo_options = parse_options(task_name, options, PHOTO_OPTION_TYPES[task_name])
    class_names = photo_options.get_class_names()
    constructor = "MaskedAutoencoder(NetworkPreset)"
    if class_names:
        constructor = "PhotoClassifier(NetworkPreset, len(CLASS_NAMES))"
    preset_fields = "\n".join(
        f"    {name} = {'torch.inf' if value == math.inf else repr(value)}"
        for name, value in photo_options.resolve_preset()._asdict().items()
    )
    factory = _FACTORY_TEMPLATE.format(
        preset_fields=preset_fields, class_names=class_names, constructor=constructor
    )
    return f"{_read_source('models.py')}{factory}\n\n{generate_loader_code(photo_options)}"
