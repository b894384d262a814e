from mirelay.client.mirrors import get_blob_key
from mirelay.operator.stores.archiving import archive_versions
from tests.support.end_to_end.archive import wait_for_files


def get_segment_key(network, version):
    return get_blob_key(network.versions[version].segments[0].hash)


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {path.relative_to(directory): path.read_bytes() for path in paths}


async def archive_segments(network, stores):
    """Return the keys of three segments whose only copies are then in `stores`."""
    await archive_versions(network.operator, stores, 1)
    await wait_for_files(network, 0, (4, 5), checkpoints=(4,))
    return tuple(get_segment_key(network, version) for version in (1, 2, 3))
