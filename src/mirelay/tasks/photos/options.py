"""Options of the photo tasks. Importing this module imports neither torch nor Pillow."""

import math
import unicodedata
from typing import Annotated, ClassVar, Literal, NamedTuple

import msgspec
from msgspec import Meta

from mirelay.tasks.pretrained.backbone import ALL_MODULES, Backbone, LoraRank


class Preset(NamedTuple):
    width: int
    depth: int
    head_count: int
    image_size: int
    patch_size: int
    learning_rate: float
    max_stored_input_bytes: float = math.inf
    """Limits the total input of the blocks that keep their activations for the backward pass.

    Those take about 40 times the input. The other blocks recompute them, in a third more time.
    """


# `tiny`, `small` and `base` have the dimensions of the standard Vision Transformers.
PRESETS = {
    "micro": Preset(64, 2, 2, 32, 4, 2e-3),
    "mini": Preset(192, 6, 3, 64, 8, 1e-3),
    "tiny": Preset(192, 12, 3, 64, 8, 7e-4),
    "small": Preset(384, 12, 6, 128, 16, 4e-4),
    "base": Preset(768, 12, 12, 128, 16, 2e-4),
    "large": Preset(1024, 15, 16, 128, 16, 1e-4, max_stored_input_bytes=12e6),
}

_DEFAULT_PRESET = "mini"
_MIN_PATCHES_PER_SIDE = 2

_DirectoryName = Annotated[str, Meta(pattern=r"^[^./][^/]*$")]  # One visible path component.


class PhotoOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The options of `masked-photos`. None selects the value of the preset or of the recipe."""

    learning_rate_share: ClassVar[float] = 1.0  # Of the preset's learning rate.

    preset: str = _DEFAULT_PRESET
    depth: Annotated[int, Meta(ge=1, le=64)] | None = None
    image_size: Annotated[int, Meta(ge=8, le=1024)] | None = None
    patch_size: Annotated[int, Meta(ge=2, le=64)] | None = None
    learning_rate: Annotated[float, Meta(gt=0, le=1)] | None = None
    batch_size: Annotated[int, Meta(ge=1, le=4096)] | None = None
    epoch_count: Annotated[int, Meta(ge=1, le=1000)] | None = None

    def __post_init__(self) -> None:
        if self.preset not in PRESETS:
            raise ValueError(f"preset={self.preset!r}, expected one of {', '.join(PRESETS)}")
        preset = self.resolve_preset()
        patches_per_side, remainder = divmod(preset.image_size, preset.patch_size)
        if remainder or patches_per_side < _MIN_PATCHES_PER_SIDE:
            raise ValueError(
                f"image_size={preset.image_size} must be a multiple of "
                f"patch_size={preset.patch_size}, and at least twice as large"
            )

    def resolve_preset(self) -> Preset:
        preset = PRESETS[self.preset]
        return preset._replace(
            depth=self.depth or preset.depth,
            image_size=self.image_size or preset.image_size,
            patch_size=self.patch_size or preset.patch_size,
            learning_rate=self.learning_rate or self.learning_rate_share * preset.learning_rate,
        )

    def get_class_names(self) -> tuple[str, ...]:
        return ()

    def get_pixel_format(self) -> str:
        return "jpeg"

    def list_extras(self) -> list[str]:
        return []


class PhotoBackbone(Backbone, frozen=True, kw_only=True):
    mean: tuple[float, float, float] = (0.5, 0.5, 0.5)
    std: tuple[float, float, float] = (0.5, 0.5, 0.5)
    """Both normalize pixel values from 0 to 1."""


class PhotoClassOptions(PhotoOptions, frozen=True, kw_only=True):
    """The options of `photo-classes`. The index of a name is its label."""

    learning_rate_share: ClassVar[float] = 0.2

    class_names: Annotated[tuple[_DirectoryName, ...], Meta(min_length=2)]
    backbone: PhotoBackbone | None = None
    """Replaces the preset's model."""
    trainable_modules: tuple[str, ...] = ALL_MODULES
    """Shell patterns for the names of the backbone's modules. The head is always trained."""
    lora_rank: LoraRank | None = None
    """Trains adapters on the layers of `trainable_modules`, instead of their weights."""
    view_count: Annotated[int, Meta(ge=0, le=16)] = 0
    """Fixed variants of a photo, which can be cached. With 0, each step draws a new one.

    `network init` replaces the default with 1. It applies only if a backbone is partly frozen.
    """
    pixel_format: Literal["jpeg", "library"] = "jpeg"
    """`library` gives the pixels of the export's processor. `network init` makes it the default.

    `jpeg` scales 16-bit gray, puts transparent pixels on white, and compresses the result.
    """

    def __post_init__(self) -> None:
        if self.backbone is None:
            super().__post_init__()
            if self.lora_rank or self.trainable_modules != ALL_MODULES:
                raise ValueError("trainable_modules and lora_rank require a pretrained model")
            if self.pixel_format == "library":
                raise ValueError("pixel_format='library' requires a pretrained model")
        elif self.preset != _DEFAULT_PRESET or self.depth or self.patch_size:
            raise ValueError("preset, depth and patch_size do not apply to a pretrained model")
        labels: dict[str, int] = {}
        for label, name in enumerate(self.class_names):
            first_label = labels.setdefault(normalize_class_name(name), label)
            if first_label != label:
                raise ValueError(
                    f"class_names has {self.class_names[first_label]!r} and {name!r}, "
                    "which match the same directory"
                )

    def get_class_names(self) -> tuple[str, ...]:
        return self.class_names

    def get_pixel_format(self) -> str:
        """Return `jpeg`, or the name of the library."""
        return self.backbone.library if self.backbone and self.pixel_format == "library" else "jpeg"

    def list_extras(self) -> list[str]:
        """Return the optional libraries that the model requires."""
        libraries = [self.backbone.library] if self.backbone else []
        return [*libraries, *(["peft"] if self.lora_rank else [])]


PHOTO_OPTION_TYPES: dict[str, type[PhotoOptions]] = {
    "masked-photos": PhotoOptions,
    "photo-classes": PhotoClassOptions,
}


def normalize_class_name(name: str) -> str:
    """Ignore letter case, outer spaces, and the Unicode form, which depends on the file system."""
    return unicodedata.normalize("NFD", name.strip()).casefold()
