"""A strided 1x1 convolution trains on channels-last images (F1781)."""

import os
import subprocess
import sys

import pytest

SOURCE = """
import numpy as np
import torch
from torch import nn

from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.runner import ModelRunner


class StemTask:
    recipe = TrainingRecipe(lambda items: torch.optim.SGD(items, 0.01), batch_size=8)

    def __init__(self, channel_count, is_channels_last):
        images = torch.randn(8, 112, 112, channel_count, generator=torch.manual_seed(0))
        self.images = images.permute(0, 3, 1, 2)
        if not is_channels_last:
            self.images = self.images.clone(memory_format=torch.contiguous_format)

    def create_model(self):
        return nn.Conv2d(self.images.shape[1], 64, 1, stride=2)

    def load_batch(self, indices):
        return {"images": self.images}

    def compute_losses(self, model, batch, generator):
        return model(batch["images"]).square().mean(dim=(1, 2, 3))


def train_stem(task):
    runner = ModelRunner(task)
    parent = runner.create_initial_weights(0)
    with runner.start_session(parent, task, np.arange(8), seed=0) as session:
        for _ in range(5):
            session.run_step()
        return session.take_snapshot().parameters - parent.parameters


for count in (1, 3, 7):
    actual, expected = (train_stem(StemTask(count, item)) for item in (True, False))
    assert expected.any()
    np.testing.assert_allclose(actual, expected, atol=1e-6)
"""


@pytest.mark.slow
def test_stem_gets_the_gradient_of_contiguous_images():
    """The overflow kills the process, so it is another one."""
    environment = os.environ | {"ONEDNN_MAX_CPU_ISA": "AVX2", "OMP_NUM_THREADS": "2"}
    subprocess.run([sys.executable, "-c", SOURCE], env=environment, check=True, timeout=120)
