"""Verifies the cached weights on which a verdict rests, before that verdict costs credits."""

import asyncio

from mirelay.client.errors import InvalidResponseError
from mirelay.validation.secret_sample import HashedWeights
from mirelay.validator.versions import VersionReader


async def verify_weights(reader: VersionReader, version: int, cached: HashedWeights) -> None:
    """If `cached` is damaged, replace it in the caches and raise, so that the job is repeated."""
    weights_hash, weights = cached
    if (actual_hash := await asyncio.to_thread(weights.compute_hash)) == weights_hash:
        return
    reader.synchronizer.discard_weights(weights_hash)
    replacement = await reader.synchronizer.get_weights(version)
    reader.recent.add_weights(HashedWeights(replacement.compute_hash(), replacement))
    raise InvalidResponseError(
        f"version {version} had hash {actual_hash} in memory, expected {weights_hash}"
    )
