"""Remembers the examples of `training_data` and of each secret dataset, to refuse their reuse."""

import glob
import io
from collections import UserList
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Any
from zipfile import BadZipFile

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.operator.configuration.node_files import PRIVATE_FILE_MODE
from mirelay.operator.secret_data.text_overlap import (
    ByteSequenceDataset,
    bound_equal_sequences,
    count_block_matches,
    hash_prefixes,
    hash_text_blocks,
    measure_copied_sources,
)
from mirelay.protocol.config_files import ConfigError
from mirelay.storage.files import create_directory, fsync_directory, write_file_atomically
from mirelay.tasks.data.example_ids import (
    AliasedDataset,
    ComparableDataset,
    list_example_ids,
    resolve_aliases,
)
from mirelay.tasks.task import Dataset, ExampleIds, IdentifiedDataset

TRAINING_RECORD_NAME = "training_data"

_MAX_SHARED_FRACTION = 0.01
# Of a dataset without ids, whose examples are loaded one at a time. With that divisor, the sample
# contains 8 of 1,024 reused examples on average.
_MIN_HASHED_COUNT, _MAX_HASHED_COUNT, _HASHED_DIVISOR = 4096, 65_536, 128


class UsedExamples:
    """A secret dataset's record is named after its hash, and is pending until that is committed."""

    def __init__(self, operator_directory: Path) -> None:
        self._directory = operator_directory / "used-examples"

    def save_record(
        self,
        name: str,
        dataset: Dataset,
        *,
        is_pending: bool = False,
        included_names: Collection[str] = (),
    ) -> None:
        """`included_names` are the earlier datasets to which `dataset` appends examples."""
        record = _create_record(dataset)
        record["included_names"] = np.array(sorted(included_names), str)
        np.savez(buffer := io.BytesIO(), **record)
        create_directory(self._directory)
        path = self._get_path(name, is_pending)
        write_file_atomically(path, buffer.getvalue(), mode=PRIVATE_FILE_MODE)

    def has_record(self, name_prefix: str) -> bool:
        return any(self._directory.glob(f"{glob.escape(name_prefix)}*"))

    def confirm_record(self, name: str) -> None:
        if (path := self._get_path(name, True)).exists():
            path.replace(self._get_path(name, False))
            fsync_directory(self._directory)

    def is_confirmed(self, name: str) -> bool:
        return self._get_path(name, False).exists()

    def require_extension(self, dataset: Dataset, current_name: str) -> set[str]:
        """Return the names of the records that `dataset` may include, since it extends that one."""
        if not self.is_confirmed(current_name):
            return set()
        record = _load_record(self._get_path(current_name, False))
        current_count = int(record.get("example_count", 0))  # 0.5.0 did not record it.
        fraction = _estimate_shared_fraction(dataset, _identify_examples(dataset), record)
        # The estimate can be far too low for text, and for a sample of the examples.
        if len(dataset) <= current_count or fraction * len(dataset) <= current_count / 2:
            raise ConfigError(
                f"With --append, the dataset must have all current examples and further ones. It "
                f"has {len(dataset):,} examples, of which about {min(max(fraction, 0), 1):.0%} are "
                "in the current dataset. Pass the current and the new examples together."
            )
        return {current_name, *map(str, record.get("included_names", ()))}

    def require_unused(self, dataset: Dataset, *exempt_names: str) -> None:
        ids = _identify_examples(dataset)
        for path in sorted(self._directory.glob("*.npz")):
            if path.stem in exempt_names:
                continue
            fraction = _estimate_shared_fraction(dataset, ids, _load_record(path))
            if fraction > _MAX_SHARED_FRACTION:
                raise ConfigError(
                    f"About {min(fraction, 1):.0%} of the new dataset was already used in the "
                    f"dataset {path.stem}. Collect examples that the network has never used, and "
                    "remove copied files and common headers from text. To add examples to the "
                    "current secret dataset, unless it has leaked, pass --append."
                )

    def _get_path(self, name: str, is_pending: bool) -> Path:
        return self._directory / f"{name}.{'pending' if is_pending else 'npz'}"


def require_disjoint_datasets(training_data: Dataset, secret_data: Dataset) -> None:
    """Refuse the overlap that ids do not show: shifted text, and examples that have no id."""
    if isinstance(secret_data, IdentifiedDataset) and not isinstance(
        secret_data, ByteSequenceDataset
    ):
        return
    ids, record = _identify_examples(secret_data), _create_record(training_data)
    if (fraction := _estimate_shared_fraction(secret_data, ids, record)) > _MAX_SHARED_FRACTION:
        raise ConfigError(
            f"About {min(fraction, 1):.0%} of secret_data is also in training_data. Remove those "
            "examples from one of them."
        )


def _load_record(path: Path) -> dict[str, Any]:
    try:
        with np.load(path) as file:
            return dict(file)
    except (ValueError, EOFError, BadZipFile) as error:
        raise ConfigError(
            f"Cannot read {path}: {error}. Restore it, or delete it to skip its check."
        ) from error


def _create_record(dataset: Dataset) -> dict[str, Any]:
    ids = _identify_examples(dataset)
    arrays: dict[str, Any] = {"ids": ids, "sampled_fraction": len(ids) / len(dataset)}
    arrays["example_count"] = len(dataset)
    if isinstance(dataset, AliasedDataset):
        arrays["ids"] = np.union1d(ids, dataset.get_example_aliases()[0])
    if isinstance(dataset, ComparableDataset):
        arrays["signatures"] = dataset.read_signatures()
    if isinstance(dataset, ByteSequenceDataset):
        arrays["block_hashes"] = hashes = hash_text_blocks(dataset)
        arrays["prefix_hashes"] = hash_prefixes(dataset)
        arrays["repeat_counts"] = _count_text_repeats(dataset, hashes)
    return arrays


def _estimate_shared_fraction(dataset: Dataset, ids: ExampleIds, record: dict[str, Any]) -> float:
    is_shared = np.isin(ids, np.append(record["ids"], resolve_aliases(dataset, record["ids"])))
    if isinstance(dataset, ByteSequenceDataset) and "repeat_counts" in record:
        return _estimate_shared_text_fraction(dataset, is_shared, record)
    if isinstance(dataset, ComparableDataset) and "signatures" in record:
        is_shared[dataset.find_copies(record["signatures"])] = True
    counts = np.unique(record["ids"], return_counts=True)[1]
    record_count = len(record["ids"])
    # Duplicates that arise by chance occur in the new dataset too, unlike copied rows.
    chance_fraction = min(
        _estimate_chance_fraction(np.repeat(counts - 1, counts)),
        record_count * _bound_collision_probability(ids),
    )
    excess = _subtract_chance_matches(is_shared, chance_fraction, record_count)
    return excess / float(record["sampled_fraction"])


def _estimate_shared_text_fraction(
    dataset: ByteSequenceDataset, has_shared_id: NDArray[np.bool_], record: dict[str, Any]
) -> float:
    """Return the highest of three estimates: of equal sequences, of shifted text and of sources."""
    match_counts = count_block_matches(dataset, record["block_hashes"])
    record_count = len(record["repeat_counts"])
    aligned_chance_fraction = bound_equal_sequences(dataset, record["prefix_hashes"])
    # Boilerplate repeats within a dataset too.
    chance_fraction = max(
        _estimate_chance_fraction(_count_text_repeats(dataset, hash_text_blocks(dataset))),
        _estimate_chance_fraction(record["repeat_counts"]),
    )
    return max(
        _subtract_chance_matches(has_shared_id, aligned_chance_fraction, record_count),
        _subtract_chance_matches(match_counts.sum(axis=1) > 0, chance_fraction, record_count),
        measure_copied_sources(dataset, match_counts, has_shared_id),
    )


def _count_text_repeats(
    dataset: ByteSequenceDataset, block_hashes: NDArray[np.uint64]
) -> NDArray[np.int64]:
    return np.asarray(count_block_matches(dataset, block_hashes).sum(axis=1) - 1)


def _estimate_chance_fraction(repeat_counts: NDArray[np.int64]) -> float:
    """Independent examples match a dataset about as often as its own examples match each other.

    `repeat_counts` has each example's number of such matches. By chance, that number follows a
    mixture of Poisson distributions, whose probabilities satisfy p1^2 <= 2 * p0 * p2. Examples
    that were copied once exceed that bound, and their excess is no chance.
    """
    counts = np.bincount(np.minimum(repeat_counts, 3), minlength=4)
    max_twice_count = 3 * (np.sqrt(counts[2] / 3) + 1.5) ** 2  # Three standard errors of triples.
    once_count = min(counts[1], np.sqrt(2 * counts[0] * max_twice_count))
    return float((once_count + counts[2:].sum()) / len(repeat_counts))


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
    count = max(len(dataset) // _HASHED_DIVISOR, _MIN_HASHED_COUNT)
    count = min(count, len(dataset), _MAX_HASHED_COUNT)
    digests = []
    for indices in np.random.default_rng(0).choice(len(dataset), (count, 1), replace=False):
        hasher = blake3()
        values = [item for _, item in sorted(dataset.load_batch(indices).items())]
        for array in _iterate_arrays(values):
            if array.dtype != object:  # Its bytes would be an address.
                hasher.update(array.tobytes())
        digests.append(hasher.digest(8))
    return np.frombuffer(b"".join(digests), "<u8")


def _iterate_arrays(value: object) -> Iterator[NDArray[np.generic]]:
    """Yield the content of each leaf of `value`, for tensors of any layout."""
    # Imported here, because `network init` checks its specification before it loads torch.
    import torch
    from torch.utils._pytree import tree_leaves

    for leaf in tree_leaves(value):
        if isinstance(leaf, Mapping):  # Such as the `BatchEncoding` of a tokenizer.
            yield from _iterate_arrays(dict(leaf))
        elif isinstance(leaf, UserList):
            yield from _iterate_arrays(list(leaf))
        elif not isinstance(leaf, torch.Tensor):
            yield np.asarray(leaf)
        elif leaf.is_nested:
            yield from _iterate_arrays(leaf.unbind())
        elif type(leaf).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__:  # A wrapper.
            yield from _iterate_arrays(list(filter(torch.is_tensor, vars(leaf).values())))
        elif leaf.dtype == torch.complex32:
            yield from _iterate_arrays(leaf.to(torch.complex64))
        elif leaf.is_quantized:
            yield from _iterate_arrays(leaf.dequantize())
        elif leaf.is_mkldnn:
            yield from _iterate_arrays(leaf.to_dense())
        elif leaf.layout != torch.strided:  # The dense form can be far larger.
            leaf = leaf.to_sparse().coalesce()
            yield from _iterate_arrays((leaf.indices(), leaf.values()))
        else:
            yield (leaf.double() if leaf.is_floating_point() else leaf).numpy(force=True)
