import msgspec
import pytest

from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.genesis.creation import initialize_network
from tests.contributor import network as networks
from tests.operator.regression_network import write_regression_specification

# It reads by suffix, and appends a row to the file `growing.npy` at each read of any file.
_LOADER_SOURCE = """
from pathlib import Path


def load_table(task, path):
    dataset = TableDataset(path)
    if path.suffix == ".npz":
        with dataset.rows as file:
            dataset.rows = file["arr_0"]
    if (growing_path := Path({directory!r}, "growing.npy")).exists():
        rows = np.load(growing_path)
        np.save(growing_path, np.concatenate([rows, rows[-1:] + 1]))
    return dataset


RegressionTask.load_dataset = load_table
"""


@pytest.fixture
async def network(tmp_path, monkeypatch):
    def adapt_specification(original):
        source = _LOADER_SOURCE.format(directory=str(tmp_path))
        specification = write_regression_specification(
            tmp_path, source, initial_training_seconds=0, pool_funding=10_000
        )
        return msgspec.structs.replace(specification, replicas=original.replicas)

    directory = tmp_path / "network"
    monkeypatch.setattr(
        networks, "create_initial_model", lambda item: initialize_network(item, directory)
    )
    monkeypatch.setattr(networks, "write_network", lambda *_: NetworkLayout(directory))
    async with networks.run_network(
        tmp_path, has_validator=False, adapt_specification=adapt_specification
    ) as running:
        yield running
