"""Recognizes inexact copies of used examples, also after the originals have left the dataset."""

import io
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol, runtime_checkable

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.contributor.state import StateError
from mirelay.storage.files import write_file_atomically
from mirelay.tasks.data.example_ids import ComparableDataset, list_example_ids
from mirelay.tasks.task import Dataset, ExampleIds, IdentifiedDataset, Indices


@runtime_checkable
class OverlapComparison(ComparableDataset, Protocol):
    def find_duplicates(self) -> Indices:
        """Return the indices of the examples whose whole text the other examples have too."""


@runtime_checkable
class OverlappingDataset(Protocol):
    """A dataset of text, whose examples can repeat parts of each other."""

    def create_comparison(self) -> OverlapComparison: ...


class _BatchComparison:
    """Compares the examples of a custom task whose ids change with its fingerprint."""

    def __init__(self, dataset: Dataset) -> None:
        digests = (self._hash_example(dataset, index) for index in range(len(dataset)))
        self._signatures = np.frombuffer(b"".join(digests), "V8")

    def read_signatures(self) -> NDArray[np.void]:
        return self._signatures

    def find_copies(self, signatures: NDArray[np.void]) -> Indices:
        keys = np.ascontiguousarray(signatures).view("<u8")
        return np.flatnonzero(np.isin(self._signatures.view("<u8"), keys))

    @staticmethod
    def _hash_example(dataset: Dataset, index: int) -> bytes:
        batch = dataset.load_batch(np.array([index]))
        return blake3(repr([(key, batch[key].tolist()) for key in sorted(batch)]).encode()).digest(
            8
        )


def find_used_copies(
    path: Path,
    dataset: Dataset,
    used_ids: ExampleIds,
    pending_ids: ExampleIds | None = None,
    earlier_datasets: Iterable[Dataset] | None = None,
) -> ExampleIds:
    """Return the ids of the copies in `dataset` that `used_ids` lacks.

    For text, they include the duplicates within `dataset`, so that one turn reads no text twice.

    `earlier_datasets` are the same files in the earlier text formats, if those can differ. They
    are read only while a used id has no signature.
    Afterwards, `path` has the signatures of `used_ids`, `pending_ids` and `dataset`.
    """
    compares_batches = earlier_datasets is not None or path.exists()
    if (comparison := _create_comparison(dataset, compares_batches)) is None:
        return used_ids[:0]
    records = _create_records(ids := list_example_ids(dataset), comparison)
    stored = _read_records(path, records[:0])
    kept_ids = used_ids if pending_ids is None else np.concatenate([used_ids, pending_ids])
    absent_ids = np.setdiff1d(kept_ids, ids)
    kept = stored[np.isin(stored["id"], absent_ids)]
    earlier_iterator = iter(earlier_datasets or ())
    while len(unknown_ids := np.setdiff1d(absent_ids, kept["id"])):
        if (earlier := next(earlier_iterator, None)) is None:
            break
        is_unknown = np.isin(earlier_ids := list_example_ids(earlier), unknown_ids)
        if is_unknown.any() and (other := _create_comparison(earlier, compares_batches)):
            kept = np.concatenate([kept, _create_records(earlier_ids, other)[is_unknown]])
    candidates, indices = kept, np.zeros(0, np.int64)
    if isinstance(comparison, OverlapComparison):  # An edited copy can lie beside its original.
        candidates, indices = np.concatenate([kept, records]), comparison.find_duplicates()
    signatures = candidates["signature"][np.isin(candidates["id"], used_ids)]
    if len(signatures):  # The search reads every signature again.
        indices = np.union1d(indices, comparison.find_copies(signatures))
    np.save(buffer := io.BytesIO(), np.concatenate([kept, records]))
    write_file_atomically(path, buffer.getvalue(), mode=0o600)
    return np.setdiff1d(ids[indices], used_ids)


def _create_comparison(dataset: Dataset, compares_batches: bool) -> ComparableDataset | None:
    if isinstance(dataset, ComparableDataset):
        return dataset
    if isinstance(dataset, OverlappingDataset):
        return dataset.create_comparison()
    if compares_batches and not isinstance(dataset, IdentifiedDataset):
        return _BatchComparison(dataset)
    return None


def _create_records(ids: ExampleIds, comparison: ComparableDataset) -> NDArray[np.void]:
    signatures = comparison.read_signatures()
    records = np.empty(len(ids), [("id", "<u8"), ("signature", signatures.dtype)])
    records["id"], records["signature"] = ids, signatures
    return records


def _read_records(path: Path, default: NDArray[np.void]) -> NDArray[np.void]:
    try:
        stored: NDArray[np.void] = np.load(path) if path.exists() else default
        if (stored.dtype, stored.ndim) != (default.dtype, 1):
            raise ValueError(f"It has the type {stored.dtype} and the shape {stored.shape}.")
    except Exception as error:  # NumPy parses the header as Python code.
        raise StateError(
            f"Cannot read {path}: {error} Without this file, only exact copies count as used."
        ) from error
    return stored
