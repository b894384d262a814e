"""The immutable description of the tensors of a model."""

import enum
import math
from collections import Counter
from functools import cached_property

import ml_dtypes
import msgspec
import numpy as np
from blake3 import blake3
from msgspec import UNSET, UnsetType

MAX_DIMENSION_COUNT = 32

# Supported NumPy dtype names, with the name of each in a safetensors header.
SAFETENSORS_DTYPES = {
    "bool": "BOOL",
    "uint8": "U8",
    "int8": "I8",
    "int16": "I16",
    "int32": "I32",
    "int64": "I64",
    "float16": "F16",
    np.dtype(ml_dtypes.bfloat16).name: "BF16",
    "float32": "F32",
    "float64": "F64",
}
NUMPY_DTYPES = {value: key for key, value in SAFETENSORS_DTYPES.items()}
NARROW_DTYPES = ("bfloat16", "float16")  # Each of their values is also a float32.


class TensorRole(enum.Enum):
    """How a turn may change a tensor."""

    PARAMETER = "parameter"
    """Trainable float32 values, updated by quantized residuals."""
    BUFFER = "buffer"
    """Replaced by raw values, because quantization breaks running statistics."""
    FROZEN = "frozen"
    """Never changes."""


class TensorSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One tensor. Tied weights are listed once, with their other names in `aliases`.

    `dtype` is a NumPy dtype name. `is_non_negative` marks buffers such as BatchNorm variances.
    """

    name: str
    shape: tuple[int, ...]
    dtype: str
    role: TensorRole
    aliases: tuple[str, ...] = ()
    is_non_negative: bool = False

    def __post_init__(self) -> None:
        if self.dtype not in SAFETENSORS_DTYPES:
            raise ValueError(
                f"tensor {self.name!r} has dtype {self.dtype!r}, "
                f"expected one of {', '.join(SAFETENSORS_DTYPES)}"
            )
        if len(self.shape) > MAX_DIMENSION_COUNT or any(size < 0 for size in self.shape):
            raise ValueError(f"tensor {self.name!r} has invalid shape {self.shape}")
        if self.role is TensorRole.PARAMETER and self.dtype != "float32":
            raise ValueError(f"parameter {self.name!r} has dtype {self.dtype}, expected float32")
        if self.role is TensorRole.BUFFER and self.dtype == "bfloat16":
            raise ValueError(f"buffer {self.name!r} has dtype bfloat16, expected float32")
        if self.is_non_negative and self.role is TensorRole.PARAMETER:
            raise ValueError(f"parameter {self.name!r} sets is_non_negative, which is for buffers")

    @property
    def element_count(self) -> int:
        return math.prod(self.shape)

    @property
    def byte_count(self) -> int:
        return self.element_count * np.dtype(self.dtype).itemsize


class Manifest(msgspec.Struct, frozen=True, dict=True, forbid_unknown_fields=True):
    """The tensors of a model, in the order that every format and hash uses."""

    tensors: tuple[TensorSpec, ...]
    format_version: int = 1
    frozen_hash: str | UnsetType = UNSET
    """In format 2, it replaces the frozen tensors in the weights hash and in snapshots."""

    def __post_init__(self) -> None:
        if self.format_version != (expected := 2 if self.frozen_hash else 1):
            raise ValueError(
                f"manifest has format_version {self.format_version}, expected {expected}"
            )
        name_counts = Counter(name for spec in self.tensors for name in (spec.name, *spec.aliases))
        if duplicates := sorted(name for name, count in name_counts.items() if count > 1):
            raise ValueError(f"manifest has duplicate tensor names: {duplicates}")
        if "__metadata__" in name_counts:
            raise ValueError("tensor name '__metadata__' is reserved by safetensors")

    def get_specs(self, role: TensorRole) -> list[TensorSpec]:
        return [spec for spec in self.tensors if spec.role is role]

    def list_storage_dtypes(self, spec: TensorSpec) -> tuple[str, ...]:
        is_narrowable = spec.role is TensorRole.FROZEN and spec.dtype == "float32"
        return (spec.dtype, *(NARROW_DTYPES if is_narrowable and self.frozen_hash else ()))

    @cached_property
    def frozen_specs(self) -> list[TensorSpec]:
        return self.get_specs(TensorRole.FROZEN)

    @cached_property
    def parameter_count(self) -> int:
        return sum(spec.element_count for spec in self.get_specs(TensorRole.PARAMETER))

    @cached_property
    def parameter_slices(self) -> dict[str, slice]:
        """The range of each PARAMETER tensor in the flat parameter array."""
        slices = {}
        start = 0
        for spec in self.get_specs(TensorRole.PARAMETER):
            slices[spec.name] = slice(start, start + spec.element_count)
            start += spec.element_count
        return slices

    def compute_hash(self) -> str:
        """Return the BLAKE3 hash of the compact JSON encoding, with fields in declared order."""
        return blake3(msgspec.json.encode(self)).hexdigest()
