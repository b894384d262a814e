"""Remembers the examples of `training_data` and of each secret dataset, to refuse their reuse."""

import glob
import io
from pathlib import Path
from typing import Any
from zipfile import BadZipFile

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.operator.node_files import PRIVATE_FILE_MODE
from mirelay.operator.text_overlap import ByteSequenceDataset, hash_text_blocks, match_text_blocks
from mirelay.protocol.config_files import ConfigError
from mirelay.storage.files import create_directory, fsync_directory, write_file_atomically
from mirelay.tasks.example_ids import AliasedDataset, ComparableDataset, list_example_ids
from mirelay.tasks.task import Dataset, ExampleIds, IdentifiedDataset

TRAINING_RECORD_NAME = "training_data"

_MAX_SHARED_FRACTION = 0.01
_MAX_HASHED_COUNT = 4096  # Of a dataset without ids, whose examples are loaded one at a time.


class UsedExamples:
    """A secret dataset's record is named after its hash, and is pending until that is committed."""

    def __init__(self, operator_directory: Path) -> None:
        self._directory = operator_directory / "used-examples"

    def save_record(self, name: str, dataset: Dataset, *, is_pending: bool = False) -> None:
        ids = _identify_examples(dataset)
        arrays: dict[str, Any] = {"ids": ids, "sampled_fraction": len(ids) / len(dataset)}
        if isinstance(dataset, AliasedDataset):
            arrays["ids"] = np.union1d(ids, dataset.get_example_aliases()[0])
        if isinstance(dataset, ComparableDataset):
            arrays["signatures"] = dataset.read_signatures()
        if isinstance(dataset, ByteSequenceDataset):
            arrays["block_hashes"] = hashes = hash_text_blocks(dataset)
            arrays["is_repeated"] = match_text_blocks(dataset, hashes, is_same_dataset=True)
        np.savez(buffer := io.BytesIO(), **arrays)
        create_directory(self._directory)
        path = self._get_path(name, is_pending)
        write_file_atomically(path, buffer.getvalue(), mode=PRIVATE_FILE_MODE)

    def has_record(self, name_prefix: str) -> bool:
        return any(self._directory.glob(f"{glob.escape(name_prefix)}*"))

    def confirm_record(self, name: str) -> None:
        if (path := self._get_path(name, True)).exists():
            path.replace(self._get_path(name, False))
            fsync_directory(self._directory)

    def require_unused(self, dataset: Dataset, secret_data_hash: str) -> None:
        """The ledger decides about `secret_data_hash` itself, since a restore can lose it."""
        ids = _identify_examples(dataset)
        paths = {*self._directory.glob("*.npz")} - {self._get_path(secret_data_hash, False)}
        for path in sorted(paths):
            try:
                with np.load(path) as file:
                    record = dict(file)
            except (ValueError, EOFError, BadZipFile) as error:
                raise ConfigError(
                    f"Cannot read {path}: {error}. Restore it, or delete it to skip its check."
                ) from error
            if (fraction := _estimate_shared_fraction(dataset, ids, record)) > _MAX_SHARED_FRACTION:
                raise ConfigError(
                    f"About {min(fraction, 1):.0%} of the new dataset was already used in the "
                    f"dataset {path.stem}. Collect examples that the network has never used."
                )

    def _get_path(self, name: str, is_pending: bool) -> Path:
        return self._directory / f"{name}.{'pending' if is_pending else 'npz'}"


def _estimate_shared_fraction(dataset: Dataset, ids: ExampleIds, record: dict[str, Any]) -> float:
    is_shared = np.isin(ids, record["ids"])
    if isinstance(dataset, ComparableDataset) and "signatures" in record:
        is_shared[dataset.find_copies(record["signatures"])] = True
    # Independent examples match the record about as often as its own examples match each other.
    counts = np.unique(record["ids"], return_counts=True)[1]
    record_count = len(record["ids"])
    # Duplicates that arise by chance occur in the new dataset too, unlike copied rows.
    chance_fraction = min(
        counts[counts > 1].sum() / record_count, record_count * _bound_collision_probability(ids)
    )
    excess = _subtract_chance_matches(is_shared, chance_fraction, record_count)
    fraction = excess / float(record["sampled_fraction"])
    if isinstance(dataset, ByteSequenceDataset) and "block_hashes" in record:
        return max(fraction, _estimate_shared_text_fraction(dataset, record))
    return fraction


def _estimate_shared_text_fraction(dataset: ByteSequenceDataset, record: dict[str, Any]) -> float:
    """Boilerplate repeats within a dataset too, so the higher share of repeats is subtracted."""
    is_repeated = match_text_blocks(dataset, hash_text_blocks(dataset), is_same_dataset=True)
    chance_fraction = max(is_repeated.mean(), record["is_repeated"].mean())
    is_shared = match_text_blocks(dataset, record["block_hashes"])
    return _subtract_chance_matches(is_shared, chance_fraction, len(record["is_repeated"]))


def _subtract_chance_matches(
    is_shared: NDArray[np.bool_], chance_fraction: float, record_count: int
) -> float:
    margin = 4 * np.sqrt(chance_fraction * (1 / len(is_shared) + 2 / record_count))
    return float(is_shared.mean() - chance_fraction - margin)


def _bound_collision_probability(ids: ExampleIds) -> float:
    """Return the share of equal pairs in `ids`, plus four standard errors of a Poisson count."""
    counts = np.unique(ids, return_counts=True)[1]
    equal_pair_count = (counts * (counts - 1)).sum() / 2
    return float((np.sqrt(equal_pair_count) + 2) ** 2 / max(len(ids) * (len(ids) - 1) / 2, 1))


def _identify_examples(dataset: Dataset) -> ExampleIds:
    """Return all ids or, for a dataset without them, the content hashes of a sample."""
    if isinstance(dataset, IdentifiedDataset):
        return list_example_ids(dataset)
    count = min(len(dataset), _MAX_HASHED_COUNT)
    digests = []
    for indices in np.random.default_rng(0).choice(len(dataset), (count, 1), replace=False):
        hasher = blake3()
        for _, tensor in sorted(dataset.load_batch(indices).items()):
            values = tensor.double() if tensor.is_floating_point() else tensor
            hasher.update(values.numpy(force=True).tobytes())
        digests.append(hasher.digest(8))
    return np.frombuffer(b"".join(digests), "<u8")
