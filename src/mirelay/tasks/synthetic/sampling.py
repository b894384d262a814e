"""What the synthetic tasks share: the dataset file, and random variates by example index."""

from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from mirelay.tasks.task import Indices, TaskError

DATASET_FORMAT_VERSION = 1

_MAX_DESCRIPTION_BYTES = 1 << 16

Variates = NDArray[np.float64]


class DatasetDescription(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of a synthetic dataset file."""

    format_version: Annotated[int, Meta(ge=DATASET_FORMAT_VERSION, le=DATASET_FORMAT_VERSION)]
    seed: Annotated[int, Meta(ge=0)]
    example_count: Annotated[int, Meta(ge=1, le=1 << 40)]
    label_concentration: Annotated[float, Meta(gt=0, le=1e6)] | None
    label_noise: Annotated[float, Meta(ge=0, le=1)]
    feature_shift: Annotated[float, Meta(ge=0, le=10)]


class DescriptionWriter:
    """Implements `SyntheticTask` for a task whose datasets are `DatasetDescription` files."""

    def write_synthetic_dataset(
        self,
        path: Path,
        *,
        seed: int,
        example_count: int,
        label_concentration: float | None = None,
        label_noise: float = 0.0,
        feature_shift: float = 0.0,
    ) -> None:
        fields = {
            "format_version": DATASET_FORMAT_VERSION,
            "seed": seed,
            "example_count": example_count,
            "label_concentration": label_concentration,
            "label_noise": label_noise,
            "feature_shift": feature_shift,
        }
        try:
            description = msgspec.convert(fields, DatasetDescription)
        except msgspec.ValidationError as error:
            raise TaskError(f"invalid synthetic dataset {fields}: {error}") from error
        path.write_bytes(msgspec.json.encode(description) + b"\n")


def read_description(path: Path) -> DatasetDescription:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(_MAX_DESCRIPTION_BYTES)
        return msgspec.json.decode(text, type=DatasetDescription)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise TaskError(f"cannot read {path} as a synthetic dataset: {error}") from error


class VariateTable:
    """Independent uniform variates with one row per example, computed on demand."""

    def __init__(self, generator: np.random.Generator, row_count: int, column_count: int) -> None:
        self._key = generator.integers(1 << 64, dtype=np.uint64)
        self._row_count = row_count
        self._column_count = column_count

    def compute_rows(self, indices: Indices, leading_column_count: int | None = None) -> Variates:
        """Evaluate SplitMix64 at one counter per example and column, which allows any order."""
        if len(indices) and not 0 <= indices.min() <= indices.max() < self._row_count:
            raise TaskError(
                f"indices range from {indices.min()} to {indices.max()}, "
                f"but the dataset has {self._row_count} examples"
            )
        columns = np.arange(leading_column_count or self._column_count)
        counters = (indices[:, None] * self._column_count + columns).astype(np.uint64)
        state = counters * np.uint64(0x9E3779B97F4A7C15) + self._key
        state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        state ^= state >> np.uint64(31)
        return np.asarray((state >> np.uint64(11)) / (1 << 53))


class Categorical:
    """Maps uniform variates to indices, in proportion to `weights`."""

    def __init__(self, weights: NDArray[np.float64]) -> None:
        self._boundaries = np.cumsum(weights / weights.sum())[:-1]

    def choose_indices(self, variates: Variates) -> Indices:
        return np.searchsorted(self._boundaries, variates, side="right")


def draw_group_distribution(
    generator: np.random.Generator, group_count: int, concentration: float | None
) -> Categorical:
    """Return a Dirichlet sample with parameter `concentration`, or uniform weights for None."""
    weights = np.ones(group_count)
    return Categorical(
        weights if concentration is None else generator.dirichlet(weights * concentration)
    )


def create_zipf_distribution(rank_count: int) -> Categorical:
    return Categorical(1 / np.arange(1, rank_count + 1))
