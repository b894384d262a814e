"""An open bug: the archive has the only copy of its versions."""

import pytest

from tests.end_to_end import test_archive
from tests.end_to_end.test_base_checkpoints import archive_and_lose_versions

network = test_archive.network


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F855: replicas keep no copy")
async def test_saved_version_survives_the_loss_of_the_archive(network, tmp_path, monkeypatch):
    await archive_and_lose_versions(network, tmp_path / "store", monkeypatch)
    (segment,) = network.versions[2].segments
    assert (await network.send_raw(0, "GET", f"/v1/blobs/{segment.hash}")).status == 200
