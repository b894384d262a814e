"""Which snapshots a mirror keeps. The segments of the mock network have 1 bit per parameter."""

import math

import pytest

from mirelay.client.mirrors import get_weights_key
from mirelay.operator.stores.object_store import ObjectStore
from mirelay.operator.stores.publishing import Publisher
from mirelay.protocol.api import SNAPSHOT_INTERVAL
from mirelay.protocol.steering import Steering


@pytest.fixture
def store(mock, client, tmp_path, monkeypatch):
    async def get_steering():
        return Steering()

    async def get_head():
        return mock.versions[-1]

    monkeypatch.setattr(client, "get_head", get_head)
    monkeypatch.setattr(client, "get_steering", get_steering)
    return ObjectStore(str(tmp_path / "mirror"))


async def publish_turns(mock, publisher, store, turn_count):
    """Return the versions whose snapshot the mirror then has."""
    mock.append_turns(turn_count)
    await publisher.publish_head()
    return [item.version for item in mock.versions if await store.contains(get_weights_key(item))]


async def test_snapshot_outlasts_the_slowest_useful_download(mock, client, store, tmp_path):
    """A newcomer at version 31 downloads snapshot 16 at the rate at which segments appear."""
    publisher = Publisher(client, store, tmp_path / "cache")
    assert await publish_turns(mock, publisher, store, 16) == [16]
    download_version_count = len(mock.encode_snapshot(0)) / mock.versions[1].segments[0].size_bytes
    assert math.ceil(download_version_count / SNAPSHOT_INTERVAL) == 2
    for expected in ([16, 32], [16, 32, 48], [32, 48, 64], [48, 64, 80]):
        assert await publish_turns(mock, publisher, store, 16) == expected


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_snapshots_are_deleted_after_an_outage(mock, client, store, tmp_path, is_restarted):
    publisher = Publisher(client, store, tmp_path / "cache")
    assert await publish_turns(mock, publisher, store, 0) == [0]
    assert await publish_turns(mock, publisher, store, 16) == [0, 16]
    publisher = Publisher(client, store, tmp_path / "cache") if is_restarted else publisher
    assert await publish_turns(mock, publisher, store, 80) == [0, 96]  # 0 is a checkpoint.
