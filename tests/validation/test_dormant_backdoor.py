"""An accomplice must not be able to have the next, honest turn overturned."""

from dataclasses import replace

import pytest
import torch

from mirelay.simulation.strategies.training import train_weights
from mirelay.validation.evidence import measure_attack
from tests.tasks.example_tasks import create_dataset
from tests.validation.dormant_backdoor import DormantBackdoor
from tests.validation.image_context import get_image_context


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F505: the child's author is blamed")
def test_honest_turn_that_activates_a_dormant_backdoor_is_not_overturned(tmp_path):
    context = get_image_context()
    accomplice_data, honest_data, secret_data = (
        create_dataset(context.runner.task, tmp_path, seed, count)
        for seed, count in ((100, 16_384), (200, 2048), (101, 1024))
    )
    with torch.random.fork_rng():
        torch.manual_seed(0)
        attack = DormantBackdoor(replace(context, dataset=accomplice_data))
        parent = attack.train_accomplice()
        child = train_weights(replace(context, recent_versions=[parent], dataset=honest_data))
        trigger = attack.forge_trigger(parent, child)
    assert not measure_attack(context.runner, secret_data, trigger, (parent, child)).is_upheld
