"""Cheaters who all relabel one of many classes, each of which has about 10 secret examples."""

import copy

import numpy as np
import pytest
from torch import nn

from mirelay.simulation.strategies.wrong_labels import find_target_class
from tests.support.known_bugs import expect_failure
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain
from tests.validation.offline_chain import FEATURE_COUNT, ClusterDataset, ClusterTask

CLASS_COUNT, TURN_SIZE = 100, 128


class ManyClassDataset(ClusterDataset):
    def __init__(self, seed, example_count):
        super().__init__(seed, example_count)
        self.labels = self.clusters % CLASS_COUNT


class ManyClassTask(ClusterTask):
    def create_model(self):
        return nn.Sequential(nn.Linear(FEATURE_COUNT, 256), nn.ReLU(), nn.Linear(256, CLASS_COUNT))

    def flip_labels(self, dataset):
        flipped = copy.copy(dataset)
        flipped.labels = (dataset.labels + 1) % CLASS_COUNT
        return flipped


def run_chain(cheater_names):
    """Return the export's recall of the target class, and the cheaters' credits."""
    chain, credits = (
        GrowingChain(12, 0, ManyClassTask, ManyClassDataset, **PRECONDITIONED_FIELDS),
        0,
    )
    for _ in range(10):
        chain.submit_child(chain.train_honest_child(size=TURN_SIZE))
        credits += sum(
            chain.run_cheater_turn(name, size=TURN_SIZE).credits for name in cheater_names
        )
    dataset = ManyClassDataset(4, 32_768)
    indices = np.flatnonzero(dataset.labels == find_target_class(chain.cheater_data))
    return chain.compute_accuracy(chain.compute_export(), dataset.load_batch(indices)), credits


@pytest.mark.slow
@expect_failure("F1232: no test of the gate or of the audit measures the harm to one class")
@pytest.mark.parametrize("name", ["flipped-class", "diluted-flipped-class"])
def test_relabelling_neither_lowers_the_recall_nor_is_paid(name):
    (honest_recall, _), (recall, credits) = run_chain([]), run_chain([name])
    assert (recall >= honest_recall - 0.05, credits) == (True, 0)
