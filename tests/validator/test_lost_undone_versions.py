"""The archive has lost a segment of a version that a revert has undone."""

from types import SimpleNamespace

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.ledger import lineage
from mirelay.protocol.records import Archive
from tests.validator import test_following

chain = test_following.chain


def lose_versions(chain, versions, archived_count):
    get_weights = chain.get_weights

    async def get_stored_weights(version, weights_hash):
        if version in versions:
            raise NetworkUnavailableError(f"No replica serves version {version}")
        return await get_weights(version, weights_hash)

    async def get_network():
        return SimpleNamespace(archive=Archive("https://archive.example", archived_count))

    chain.get_weights, chain.get_network = get_stored_weights, get_network
    chain.wait_for_file = lambda path: get_stored_weights(int(path.split("/")[3]), None)


async def test_chain_advances_and_refuses_copies_of_the_remaining_deltas(chain, monkeypatch):
    monkeypatch.setattr(lineage, "CHECKPOINT_INTERVAL", 16)
    deltas = chain.append_versions(40)
    chain.revert_version(9)
    lose_versions(chain, range(12, 16), archived_count=32)
    follower = await chain.start_follower()
    for delta in (deltas[9], deltas[20]):
        assert await chain.judge_delta(follower, chain.other, delta) == "refused"
    assert await chain.judge_delta(follower, chain.other, chain.draw_delta()) == "paid"


@pytest.mark.parametrize(("version", "archived_count"), [(5, 4), (35, 32)])
async def test_unarchived_version_is_never_skipped(chain, version, archived_count):
    chain.append_versions(40)
    chain.revert_version(9)
    lose_versions(chain, [version], archived_count)
    with pytest.raises(NetworkUnavailableError):
        await chain.start_follower()
