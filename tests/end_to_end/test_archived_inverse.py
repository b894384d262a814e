"""An inverse can be larger than any turn, also when a replica reads it from the archive."""

import pytest

from mirelay.operator.stores.archiving import archive_versions
from tests.support.end_to_end.archive import network, wait_for_files  # noqa: F401
from tests.support.object_stores import serve_archive


@pytest.mark.slow
async def test_versions_after_an_archived_inverse_are_rebuilt(network, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr("mirelay.scheduling.operator_uploads._RESERVATION_MS", 5000)
    await network.pay_turn(holder := network.holders[1])
    await network.operator.undo_version(2, "")
    await network.validator.report_undo(network.versions[2].turn_id, head_version=6)
    for _ in range(2):
        await network.pay_turn(holder)
    network.versions = await network.client.get_versions(0)
    max_bytes = (await network.client.get_parameters()).max_upload_bytes
    assert network.versions[7].segments[0].size_bytes > max_bytes
    async with serve_archive(tmp_path / "store", monkeypatch) as stores:
        assert (await archive_versions(network.operator, stores, keep_count=1)).version_count == 8
        await wait_for_files(network, 0, (8, 9), checkpoints=(8,))
        await network.check_weights(0)
