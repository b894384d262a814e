"""Selects the version that preceded the last quarter of a lineage's progress.

Short turns can push an earlier turn out of any range of versions, but only a lower secret loss
moves this one (journal/bugs/F505-dormant-backdoor.md).
"""

from collections.abc import Sequence

import numpy as np

from mirelay.client.errors import NetworkUnavailableError
from mirelay.validation.evidence import select_evidence_indices
from mirelay.validation.secret_sample import SecretSample
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights

_PROGRESS_SHARE = 3 / 4  # Of the decrease in log loss. A real backdoor fails on earlier versions.
_PAGE_SIZE = 1024


async def find_early_ancestor(
    worker: Worker, reader: VersionReader, parent: Weights, last_version: int
) -> Weights | None:
    """Return None unless it precedes `last_version`, which is in the lineage of `parent`.

    Progress counts from version 1, because version 0 can be untrained. If the archive is
    unavailable, it counts from the first unarchived version.
    """
    versions = await _list_lineage_versions(reader, last_version)
    try:
        return await _search_versions(worker, reader, parent, versions)
    except NetworkUnavailableError:
        archived_count = await reader.count_archived_versions()
        if versions[0] >= archived_count:
            raise
    versions = [version for version in versions if version >= archived_count]
    return await _search_versions(worker, reader, parent, versions)


async def _list_lineage_versions(reader: VersionReader, last_version: int) -> list[int]:
    """Return the version numbers except 0, in ascending order."""
    versions = [last_version]
    while True:
        records = await reader.list_lineage(versions[-1], _PAGE_SIZE)
        versions += (record.version for record in reversed(records[:-1]))
        if len(records) < _PAGE_SIZE:
            return [version for version in reversed(versions) if version]


async def _search_versions(
    worker: Worker, reader: VersionReader, parent: Weights, versions: Sequence[int]
) -> Weights | None:
    """The exponential search starts at the oldest version, which no later author can affect."""
    if len(versions) < 2:
        return None

    async def read_weights(index: int) -> Weights:
        (record,) = await reader.list_lineage(versions[index], 1)
        return (await reader.get_weights(record.version, record.weights_hash)).weights

    async def measure_loss(weights: Weights) -> float:
        indices = np.array_split(select_evidence_indices(worker.secret_data), 2)[0]
        arguments = worker.runner, worker.secret_data, weights, indices, 0
        losses = (await worker.run_function(SecretSample, *arguments)).parent_losses
        return float(losses[np.isfinite(losses)].mean())

    ancestor = await read_weights(0)
    target_loss = _interpolate_loss(await measure_loss(ancestor), await measure_loss(parent))
    low, high = 0, len(versions)  # The loss at index `high` has reached `target_loss`.
    while high - low > 1:
        index = min(2 * low + 1, (low + high) // 2)
        if await measure_loss(weights := await read_weights(index)) > target_loss:
            low, ancestor = index, weights
        else:
            high = index
    return ancestor if high < len(versions) else None


def _interpolate_loss(first_loss: float, last_loss: float) -> float:
    if min(first_loss, last_loss) <= 0:  # Such as the negative logarithm of a density.
        return first_loss + _PROGRESS_SHARE * (last_loss - first_loss)
    return float(first_loss * (last_loss / first_loss) ** _PROGRESS_SHARE)
