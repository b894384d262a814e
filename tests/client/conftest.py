import pytest

from mirelay.client.synchronizer import WeightsSynchronizer
from tests.client.mock_network import MockNetwork


@pytest.fixture
async def mock(tmp_path):
    async with MockNetwork(tmp_path).serve() as network:
        yield network


@pytest.fixture
async def client(mock):
    async with mock.create_client() as network_client:
        yield network_client


@pytest.fixture
def synchronizer(client, tmp_path):
    return WeightsSynchronizer(client, tmp_path / "weights")
