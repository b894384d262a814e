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


@pytest.fixture
async def trainer(network):
    import numpy as np

    from mirelay.contributor.trainer import Trainer

    task = (await network.client.get_genesis()).task
    trainer = Trainer(task, None, network.create_options().data_path)
    trainer.select_examples(np.empty(0, np.uint64))
    return trainer
