"""Finds the limits for reverted weights, on which honest turns are larger than on later ones."""

from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.ledger.lineage import iterate_lineage
from mirelay.protocol.api import NetworkStatus
from mirelay.protocol.network import RecipeRecord
from mirelay.protocol.records import Version

# A calibration suits weights with at least this share of the turns of the measured weights.
_MIN_DEPTH_SHARE = 0.9


async def create_revert_record(
    client: NetworkClient, status: NetworkStatus, version: int
) -> RecipeRecord | None:
    """Return the current recipe with limits that also suit the parent of `version`.

    Return None if the current limits suit it, or if the ledger would refuse to revert `version`.
    """
    if not status.recipe_revision or status.close_reason is not None:
        return None
    if not 0 < version <= status.version:
        return None
    (reverted,) = await client.get_versions(version, 1)
    first_revision = await _fetch_revision(client, reverted)
    if first_revision is None:
        return None
    numbers = range(first_revision, status.recipe_revision + 1)
    records = [await client.get_recipe(number) for number in numbers]
    calibrations = [record.calibration_json for record in records]
    if len(set(calibrations)) == 1:
        return None
    versions = await _fetch_versions(client, status.version)
    if reverted not in iterate_lineage(versions.__getitem__, status.version):
        return None
    calibrated_revision = first_revision + calibrations.index(calibrations[-1])
    heads = await _find_heads_at_revision(client, versions, version, calibrated_revision)
    if _is_shallow(versions, version - 1, heads):
        return None
    return _widen_record(records[-1], records[:-1])


async def has_deep_revert(client: NetworkClient, measured_version: int, head_version: int) -> bool:
    """Return whether limits from `measured_version` no longer suit `head_version`."""
    versions = await _fetch_versions(client, head_version)
    return not _is_shallow(versions, head_version, range(measured_version, measured_version + 1))


def _is_shallow(versions: list[Version], restored_version: int, measured_versions: range) -> bool:
    depths: list[int] = []  # The length of the lineage of each version.
    for record in versions:
        if record.restored_version is not None:
            depths.append(depths[record.restored_version])
        else:
            depths.append(depths[-1] + 1 if depths else 0)
    max_depth = max(depths[version] for version in measured_versions)
    return depths[restored_version] >= _MIN_DEPTH_SHARE * max_depth


def _widen_record(
    current: RecipeRecord, earlier_records: list[RecipeRecord]
) -> RecipeRecord | None:
    # Imported here, because they load NumPy.
    from mirelay.tasks.recipe import decode_recipe
    from mirelay.validation.calibration import decode_calibration, encode_calibration
    from mirelay.validation.widening import widen_calibration

    if current.recipe_json is None:
        return None
    recipe = decode_recipe(current.recipe_json)
    calibration = previous = decode_calibration(current.calibration_json)
    for record in earlier_records:
        earlier = decode_calibration(record.calibration_json)
        if record.recipe_json and decode_recipe(record.recipe_json).optimizer != recipe.optimizer:
            earlier = replace(earlier, learning_rate=None)  # The two rates have different units.
        calibration = widen_calibration(calibration, recipe, earlier)
    if calibration == previous:
        return None
    return RecipeRecord(current.recipe_json, encode_calibration(calibration))


async def _fetch_revision(client: NetworkClient, record: Version) -> int | None:
    """Return the recipe revision of the turn of `record`, or None for a restore."""
    if record.turn_id is None:
        return None
    return (await client.get_turn(record.turn_id)).recipe_revision


async def _fetch_versions(client: NetworkClient, head_version: int) -> list[Version]:
    versions: list[Version] = []
    while len(versions) <= head_version:
        versions += await client.get_versions(len(versions))
    return versions[: head_version + 1]


async def _find_heads_at_revision(
    client: NetworkClient, versions: list[Version], start: int, revision: int
) -> range:
    """Return the versions from the last turn before `revision` until the first turn with it."""
    records = [record for record in versions[start:] if record.turn_id is not None]
    low, high = 0, len(records)
    while low < high:
        middle = (low + high) // 2
        if (await _fetch_revision(client, records[middle]) or 0) < revision:
            low = middle + 1
        else:
            high = middle
    end = records[low].version if low < len(records) else len(versions)
    return range(records[low - 1].version if low else start - 1, end)
