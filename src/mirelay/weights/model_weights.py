"""The values of one model version, and their hash."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Self

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.parallel import get_thread_count, map_in_threads

Array = NDArray[Any]
FloatArray = NDArray[np.float32]

_MEAN_BLOCK_SIZE = 1 << 18
_COPY_BLOCK_SIZE = 1 << 22


@dataclass(eq=False)
class Weights:
    """All values of a model. `parameters` concatenates the PARAMETER tensors in manifest order."""

    manifest: Manifest
    parameters: FloatArray
    buffers: dict[str, Array]
    frozen: dict[str, Array]

    def __post_init__(self) -> None:
        _check_array("parameters", self.parameters, (self.manifest.parameter_count,), "float32")
        _check_tensors(self.manifest.get_specs(TensorRole.BUFFER), self.buffers)
        _check_tensors(self.manifest.get_specs(TensorRole.FROZEN), self.frozen)

    @classmethod
    def from_tensors(cls, manifest: Manifest, tensors: Mapping[str, Array]) -> Self:
        """Copy `tensors`, which are keyed by canonical name. Entries for aliases are ignored."""
        aliases = {alias for spec in manifest.tensors for alias in spec.aliases}
        _check_tensors(manifest.tensors, {name: tensors[name] for name in tensors.keys() - aliases})
        weights = cls.allocate(manifest)
        for name, tensor in weights.get_tensors().items():
            tensor[...] = tensors[name]
        return weights

    @classmethod
    def allocate(cls, manifest: Manifest) -> Self:
        """Return weights whose values are all zero."""
        buffers, frozen = (
            {spec.name: np.zeros(spec.shape, spec.dtype) for spec in manifest.get_specs(role)}
            for role in (TensorRole.BUFFER, TensorRole.FROZEN)
        )
        return cls(manifest, np.zeros(manifest.parameter_count, np.float32), buffers, frozen)

    def get_tensors(self) -> dict[str, Array]:
        """Return a shaped view of each tensor by canonical name, in manifest order."""
        slices = self.manifest.parameter_slices
        raw_tensors = self.buffers | self.frozen
        return {
            spec.name: self.parameters[slices[spec.name]].reshape(spec.shape)
            if spec.role is TensorRole.PARAMETER
            else raw_tensors[spec.name]
            for spec in self.manifest.tensors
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

    def allocate_child(self) -> Self:
        """Like `copy`, but the parameters are uninitialized, and the caller writes all of them."""
        buffers = {name: np.array(buffer) for name, buffer in self.buffers.items()}
        parameters = np.empty(self.manifest.parameter_count, np.float32)
        return type(self)(self.manifest, parameters, buffers, self.frozen)

    def compute_hash(self) -> str:
        """Hash the manifest hash, then parameters, buffers and frozen tensors."""
        arrays = [
            self.parameters,
            *(self.buffers[spec.name] for spec in self.manifest.get_specs(TensorRole.BUFFER)),
            *(self.frozen[spec.name] for spec in self.manifest.get_specs(TensorRole.FROZEN)),
        ]
        hasher = blake3(
            bytes.fromhex(self.manifest.compute_hash()),
            max_threads=get_thread_count(sum(array.size for array in arrays)),
        )
        for array in arrays:
            hasher.update(get_little_endian_bytes(array))
        return hasher.hexdigest()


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


def _check_tensors(specs: Iterable[TensorSpec], tensors: Mapping[str, Array]) -> None:
    expected = {spec.name: spec for spec in specs}
    if expected.keys() != tensors.keys():
        raise ValueError(
            f"tensors differ from the manifest: missing {sorted(expected.keys() - tensors)}, "
            f"unexpected {sorted(tensors.keys() - expected)}"
        )
    for name, spec in expected.items():
        _check_array(f"tensor {name!r}", tensors[name], spec.shape, spec.dtype)


def _check_array(label: str, array: Array, shape: tuple[int, ...], dtype: str) -> None:
    if array.shape != shape or array.dtype != dtype:
        raise ValueError(
            f"{label} has shape {array.shape} and dtype {array.dtype}, expected {shape} and {dtype}"
        )
