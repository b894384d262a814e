from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.validation.history import HISTORY_LENGTH
from mirelay.validation.history_cache import HistoryCache
from tests.client.mock_network import MockNetwork


async def test_history_equals_the_surviving_lineage_in_any_order_of_requests(tmp_path):
    async with MockNetwork(tmp_path).serve() as mock, mock.create_client() as client:
        mock.append_turns(25)
        mock.append_restore(21)
        mock.append_turns(3)
        cache = HistoryCache(WeightsSynchronizer(client, tmp_path / "weights"), capacity=3)
        lineages = {version: [*range(version + 1)] for version in range(26)}
        lineages |= {26 + count: [*range(22), *range(27, 27 + count)] for count in range(4)}
        for version in (20, 19, 23, 22, 25, 26, 29, 27, 3, 0, 24):
            history = await cache.get_history(version)
            expected = [mock.versions[item] for item in lineages[version][-HISTORY_LENGTH:]]
            hashes = [weights.compute_hash() for weights in history.versions]
            assert hashes == [record.weights_hash for record in expected]
