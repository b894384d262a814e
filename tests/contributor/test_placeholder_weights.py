"""With a checkpoint, the weights of `create_model` need not be trainable."""

import numpy as np
import pytest
import torch
from safetensors.torch import save_file

from mirelay.cli.sessions import Session
from mirelay.contributor.host import Contributor
from mirelay.contributor.requirements import Limits
from mirelay.contributor.work import WorkOptions
from mirelay.tasks.task import TaskError
from tests.contributor.regression_network import run_regression_network

NORMALIZATION_SOURCE = """
class InputLayer(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("std", torch.zeros(32))

    def forward(self, inputs):
        return inputs / self.std
"""


@pytest.fixture
async def network(tmp_path):
    generator = torch.Generator().manual_seed(0)
    shapes = {"1.weight": (256, 32), "1.bias": (256,), "3.weight": (1, 256), "3.bias": (1,)}
    tensors = {name: torch.randn(shape, generator=generator) / 10 for name, shape in shapes.items()}
    save_file(tensors | {"0.std": torch.ones(32)}, path := tmp_path / "model.safetensors")
    async with run_regression_network(tmp_path, NORMALIZATION_SOURCE, checkpoint=path) as network:
        yield network


@pytest.fixture
def options(tmp_path):
    return WorkOptions(data_path=tmp_path / "private.npy", trusted_task=str(tmp_path / "task.py"))


async def test_check_practices_on_the_head(network, options):
    with (await network.create_account()).lock_device() as device:
        report = await Session(
            device, options.data_path, options.trusted_task, Limits()
        ).run_check()
    assert report.practice.has_passed and report.practice.shortest_turn_s > 0


@pytest.mark.slow
async def test_contributor_is_measured_before_its_turn(network, options):
    budgets = []

    class RecordingContributor(Contributor):
        async def start_session(self, turn):
            budgets.append(self.benchmark_budget)
            return await super().start_session(turn)

    (turn,) = await network.contribute(
        await network.create_account(), options, RecordingContributor
    )
    assert turn.submission is not None and budgets[0].step_ms > 0


async def test_data_that_no_weights_can_train_on_locks_no_deposit(network, options):
    np.save(options.data_path, np.load(options.data_path) * np.nan)
    state = await network.create_account()
    with pytest.raises(TaskError, match="practice steps"):
        await network.contribute(state, options, Contributor)
    assert not (await network.get_account(state)).turn_ids
