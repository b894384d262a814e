import pytest


@pytest.fixture(autouse=True)
def shorten_data_retries(monkeypatch):
    monkeypatch.setattr("mirelay.contributor.host.Contributor.data_retry_timeout_s", 1.0)


@pytest.fixture
async def network(tmp_path):
    # Imported here, so that tests of the state directory do not load torch.
    from tests.contributor.network import run_network

    async with run_network(tmp_path) as running_network:
        yield running_network
