"""The values of one model version, and their hash."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Any, Self

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.weights.allocation import allocate_parameters
from mirelay.weights.manifest import NARROW_DTYPES, Manifest, TensorRole, TensorSpec
from mirelay.weights.parallel import get_thread_count, map_in_threads

Array = NDArray[Any]
FloatArray = NDArray[np.float32]

_MEAN_BLOCK_SIZE = 1 << 18
_CONVERSION_BLOCK_SIZE = 1 << 16
_COPY_BLOCK_SIZE = 1 << 22


@dataclass(eq=False)
class Weights:
    """All values of a model. `parameters` concatenates the PARAMETER tensors in manifest order.

    All versions share `frozen`, which nobody may write to. With `manifest.frozen_hash`, its arrays
    may have a narrower dtype than their specification, and it is empty where no model runs.
    """

    manifest: Manifest
    parameters: FloatArray
    buffers: dict[str, Array]
    frozen: dict[str, Array]

    def __post_init__(self) -> None:
        _check_array("parameters", self.parameters, (self.manifest.parameter_count,), "float32")
        _check_tensors(self.manifest, self.manifest.get_specs(TensorRole.BUFFER), self.buffers)
        if self.frozen or not self.manifest.frozen_hash:
            _check_tensors(self.manifest, self.manifest.frozen_specs, self.frozen)

    @classmethod
    def from_tensors(cls, manifest: Manifest, tensors: Mapping[str, Array]) -> Self:
        """Copy `tensors`, which are keyed by canonical name. Entries for aliases are ignored."""
        aliases = {alias for spec in manifest.tensors for alias in spec.aliases}
        tensors = {name: tensors[name] for name in tensors.keys() - aliases}
        _check_tensors(manifest, manifest.tensors, tensors)
        weights = cls.allocate(manifest)
        for name, tensor in weights.get_tensors().items():
            tensor[...] = tensors[name]
        if manifest.frozen_hash:
            weights.frozen = {spec.name: tensors[spec.name] for spec in manifest.frozen_specs}
        return weights

    @classmethod
    def allocate(cls, manifest: Manifest) -> Self:
        """Return zeros for the tensors that a snapshot has."""
        frozen_specs = [] if manifest.frozen_hash else manifest.frozen_specs
        buffers, frozen = (
            {spec.name: np.zeros(spec.shape, spec.dtype) for spec in specs}
            for specs in (manifest.get_specs(TensorRole.BUFFER), frozen_specs)
        )
        return cls(manifest, np.zeros(manifest.parameter_count, np.float32), buffers, frozen)

    def omit_frozen(self) -> Self:
        """Return a view with the tensors that a snapshot has."""
        return replace(self, frozen={}) if self.manifest.frozen_hash else self

    def get_tensors(self) -> dict[str, Array]:
        """Return a shaped view of each tensor by canonical name, in manifest order."""
        slices = self.manifest.parameter_slices
        raw_tensors = self.buffers | self.frozen
        return {
            spec.name: self.parameters[slices[spec.name]].reshape(spec.shape)
            if spec.role is TensorRole.PARAMETER
            else raw_tensors[spec.name]
            for spec in self.manifest.tensors
            if self.frozen or spec.role is not TensorRole.FROZEN
        }

    def copy(self) -> Self:
        """Copy parameters and buffers. Frozen tensors are shared."""
        result = self.allocate_child()

        def copy_block(start: int) -> None:
            span = slice(start, start + _COPY_BLOCK_SIZE)
            result.parameters[span] = self.parameters[span]

        count = len(self.parameters)
        map_in_threads(copy_block, range(0, count, _COPY_BLOCK_SIZE), count)
        return result

    def flush_subnormals(self) -> None:
        """Adding 0 to a subnormal depends on the flush-to-zero mode. No segment creates one."""
        for span in self.manifest.parameter_slices.values():
            values = self.parameters[span]
            values[np.abs(values) < np.finfo(np.float32).smallest_normal] = 0

    def allocate_child(self) -> Self:
        """Like `copy`, but the parameters are uninitialized, and the caller writes all of them."""
        buffers = {name: np.array(buffer) for name, buffer in self.buffers.items()}
        parameters = allocate_parameters(self.manifest.parameter_count)
        return type(self)(self.manifest, parameters, buffers, self.frozen)

    def compute_hash(self) -> str:
        """Hash the manifest hash, then parameters, buffers and, in format 1, frozen tensors."""
        frozen_specs = [] if self.manifest.frozen_hash else self.manifest.frozen_specs
        arrays = [
            self.parameters,
            *(self.buffers[spec.name] for spec in self.manifest.get_specs(TensorRole.BUFFER)),
            *(self.frozen[spec.name] for spec in frozen_specs),
        ]
        hasher = blake3(
            bytes.fromhex(self.manifest.compute_hash()),
            max_threads=get_thread_count(sum(array.size for array in arrays)),
        )
        for array in arrays:
            hasher.update(get_little_endian_bytes(array))
        return hasher.hexdigest()


def create_weights(layout: Manifest, tensors: Mapping[str, Array]) -> Weights:
    """Hash the frozen `tensors` into a new manifest, and share them. The others are copied."""
    if not layout.frozen_specs:
        return Weights.from_tensors(layout, tensors)
    frozen = {spec.name: np.asarray(tensors[spec.name], order="C") for spec in layout.frozen_specs}
    manifest = Manifest(layout.tensors, 2, compute_frozen_hash(layout, frozen))
    return Weights.from_tensors(manifest, {**tensors, **frozen})


def compute_frozen_hash(manifest: Manifest, frozen: Mapping[str, Array]) -> str:
    """It covers the values in the manifest's dtypes, so it is independent of their storage."""
    hasher = blake3()
    for spec in manifest.frozen_specs:
        for block in _iterate_blocks(frozen[spec.name], spec.dtype):
            hasher.update(get_little_endian_bytes(block))
    return hasher.hexdigest()


def narrow_tensor(tensor: Array) -> Array:
    """Return a float32 `tensor` in 16 bits, if that changes no value."""
    with np.errstate(over="ignore"):
        for dtype in NARROW_DTYPES:
            blocks = _iterate_blocks(tensor, "float32")
            if all(has_equal_values(block, block.astype(dtype)) for block in blocks):
                return tensor.astype(dtype)
    return tensor


def has_equal_values(first: Array, second: Array) -> bool:
    """Compare arrays of one shape bitwise, after widening 16-bit floats."""
    if first.dtype == second.dtype:
        dtype = first.dtype.name
    elif {first.dtype.name, second.dtype.name} <= {"float32", *NARROW_DTYPES}:
        dtype = "float32"
    else:
        return False
    blocks = zip(_iterate_blocks(first, dtype), _iterate_blocks(second, dtype), strict=True)
    return all(left.tobytes() == right.tobytes() for left, right in blocks)


def _iterate_blocks(array: Array, dtype: str) -> Iterator[Array]:
    values = array.reshape(-1)
    for start in range(0, len(values), _CONVERSION_BLOCK_SIZE):
        yield values[start : start + _CONVERSION_BLOCK_SIZE].astype(dtype, copy=False)


def get_little_endian_bytes(array: Array) -> memoryview:
    """Return the row-major, little-endian bytes of `array`, without a copy where possible."""
    contiguous = np.ascontiguousarray(array, array.dtype.newbyteorder("<"))
    return contiguous.reshape(-1).view(np.uint8).data


def average_weights(versions: Iterable[Weights]) -> Weights:
    """Return the mean of parameters and float buffers, with other buffers from the last version.

    Each version is read before the next is requested, so `versions` may yield one object that
    it updates in place.
    """
    mean = RunningMean()
    for version in versions:
        mean.add_weights(version)
    return mean.get_weights()


class RunningMean:
    """Computes `average_weights` of versions that arrive one by one."""

    def __init__(self) -> None:
        self._mean: Weights | None = None
        self._count = 0

    def add_weights(self, version: Weights) -> None:
        self._count += 1
        if (mean := self._mean) is None:
            self._mean = version.copy()
            return
        if version.manifest != mean.manifest:
            raise ValueError(f"version at index {self._count - 1} has a different manifest")
        _update_mean_in_blocks(mean.parameters, version.parameters, self._count)
        for name, buffer in mean.buffers.items():
            if buffer.dtype.kind == "f":
                _update_mean(buffer, version.buffers[name], self._count)
            else:
                buffer[...] = version.buffers[name]

    def get_weights(self) -> Weights:
        if self._mean is None:
            raise ValueError("average_weights requires at least one version")
        return self._mean


def _update_mean_in_blocks(mean: Array, values: Array, count: int) -> None:
    """The temporary of one block stays in the cache, and needs no new pages."""

    def update_block(start: int) -> None:
        span = slice(start, start + _MEAN_BLOCK_SIZE)
        _update_mean(mean[span], values[span], count)

    map_in_threads(update_block, range(0, len(mean), _MEAN_BLOCK_SIZE), len(mean))


def _update_mean(mean: Array, values: Array, count: int) -> None:
    # The incremental form leaves values that are equal in all versions exactly unchanged.
    difference = values - mean
    difference /= count
    mean += difference


def _check_tensors(
    manifest: Manifest, specs: Iterable[TensorSpec], tensors: Mapping[str, Array]
) -> None:
    expected = {spec.name: spec for spec in specs}
    if expected.keys() != tensors.keys():
        raise ValueError(
            f"tensors differ from the manifest: missing {sorted(expected.keys() - tensors)}, "
            f"unexpected {sorted(tensors.keys() - expected)}"
        )
    for name, spec in expected.items():
        _check_array(
            f"tensor {name!r}", tensors[name], spec.shape, *manifest.list_storage_dtypes(spec)
        )


def _check_array(label: str, array: Array, shape: tuple[int, ...], *dtypes: str) -> None:
    if array.shape != shape or array.dtype not in dtypes:
        raise ValueError(
            f"{label} has shape {array.shape} and dtype {array.dtype}, "
            f"expected {shape} and {' or '.join(dtypes)}"
        )
