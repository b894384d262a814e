"""Replicas delete their copies of archived files, so a directory store must have synced them."""

import pytest

from mirelay.operator.stores import object_store
from mirelay.operator.stores.archiving import archive_versions
from tests.support.end_to_end import archive as shared_archive
from tests.support.object_stores import serve_archive

network = shared_archive.network


@pytest.mark.slow
async def test_file_of_an_interrupted_run_is_synced_by_the_next(network, tmp_path, monkeypatch):
    sync_object, synced_paths, interrupted_paths = object_store._sync_object, set(), []

    def sync_or_interrupt(directory, key):
        if "blobs" in key.parts and not interrupted_paths:
            interrupted_paths.append(directory / key)
            raise InterruptedError
        sync_object(directory, key)
        synced_paths.add(directory / key)

    monkeypatch.setattr(object_store, "_sync_object", sync_or_interrupt)
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        arguments = (network.operator, stores, 1)
        with pytest.raises(InterruptedError):
            await archive_versions(*arguments)
        assert (await archive_versions(*arguments)).version_count == 4
    assert interrupted_paths[0] in synced_paths
