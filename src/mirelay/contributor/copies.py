"""Recognizes inexact copies of used examples, also after the originals have left the dataset."""

import io
from pathlib import Path

import numpy as np

from mirelay.contributor.state import StateError
from mirelay.storage.files import write_file_atomically
from mirelay.tasks.data.example_ids import ComparableDataset, list_example_ids
from mirelay.tasks.task import Dataset, ExampleIds


def find_used_copies(
    path: Path, dataset: Dataset, used_ids: ExampleIds, pending_ids: ExampleIds | None = None
) -> ExampleIds:
    """Return the ids of the copies in `dataset` that `used_ids` lacks.

    Afterwards, `path` has the signatures of `used_ids`, `pending_ids` and `dataset`.
    """
    if not isinstance(dataset, ComparableDataset):
        return used_ids[:0]
    ids, signatures = list_example_ids(dataset), dataset.read_signatures()
    records = np.empty(len(ids), [("id", "<u8"), ("signature", signatures.dtype)])
    records["id"], records["signature"] = ids, signatures
    try:
        stored = np.load(path) if path.exists() else records[:0]
        if (stored.dtype, stored.ndim) != (records.dtype, 1):
            raise ValueError(f"It has the type {stored.dtype} and the shape {stored.shape}.")
    except Exception as error:  # NumPy parses the header as Python code.
        raise StateError(
            f"Cannot read {path}: {error} Without this file, only exact copies count as used."
        ) from error
    kept_ids = used_ids if pending_ids is None else np.concatenate([used_ids, pending_ids])
    kept = stored[np.isin(stored["id"], np.setdiff1d(kept_ids, ids))]
    removed = kept[np.isin(kept["id"], used_ids)]
    np.save(buffer := io.BytesIO(), np.concatenate([kept, records]))
    write_file_atomically(path, buffer.getvalue(), mode=0o600)
    if len(removed) == 0:  # The search would read every signature again.
        return used_ids[:0]
    return np.setdiff1d(ids[dataset.find_copies(removed["signature"])], used_ids)
