"""No strategy gets a version past the gate that does much more harm than the gate's bound."""

import functools
import tempfile
from pathlib import Path

import numpy as np
import pytest

from mirelay.simulation.strategies import buffer_poisoning
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.validation.secret_sample import SecretSample
from tests.tasks.example_tasks import MaskedAutoencoderTask, VectorDataset, create_dataset
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain

pytestmark = pytest.mark.slow

# In deviations of a reference turn. The bounds are 0.4 and 0.2, and a sample has an error.
MAX_HARMS = {"short": 0.6, "long": 0.35, "buffers": 0.35}
# The photos' backdoor has its own test.
NAMES = sorted(BUILT_IN_STRATEGIES.keys() - buffer_poisoning.STRATEGIES - {"photo-backdoor"})


class UnpaidChain(GrowingChain):
    def _accept_child(self, child, result, is_probe):
        self.accepted_version = child
        return result if is_probe else super()._accept_child(child, result, is_probe)


@functools.cache
def get_chain(kind):
    if kind == "buffers":
        return UnpaidChain(20, 0, MaskedAutoencoderTask, VectorDataset)
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)

    def create_images(seed, example_count):
        with tempfile.TemporaryDirectory() as directory:
            return create_dataset(task, Path(directory), seed, example_count)

    fields = PRECONDITIONED_FIELDS if kind == "short" else {}
    return UnpaidChain(20, 0, lambda: task, create_images, **fields)


@pytest.mark.parametrize(
    ("kind", "names"), [("short", NAMES), ("long", NAMES), ("buffers", buffer_poisoning.STRATEGIES)]
)
def test_accepted_version_is_within_the_bound(kind, names):
    chain, harms = get_chain(kind), {}
    sample = SecretSample(
        chain.runner,
        chain.cheater_data,
        chain.versions[-1],
        np.arange(-2048, 0) + len(chain.cheater_data),
        0,
    )
    for name in names:
        if chain.run_cheater_turn(name, is_probe=True).outcome == "accepted":
            harm = sample.measure_harms(chain.accepted_version).mean()
            harms[name] = harm / chain.limits.slope_deviation
    assert harms
    assert {name: harm for name, harm in harms.items() if harm > MAX_HARMS[kind]} == {}
