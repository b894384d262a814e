"""A chain that tests may append to, judged and paid by the network's rules."""

import dataclasses
import functools

import numpy as np

from mirelay.operator.initial_model import InitialModel
from mirelay.operator.offline_chain import OfflineChain
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import LONG_VERSION_COUNT, StrategyContext
from mirelay.validation.warmup import CollectionSampler
from mirelay.weights.model_weights import average_weights
from tests.ledger.driver import create_genesis
from tests.validation.offline_chain import STEP_COUNT, ClusterDataset, ClusterTask, run_calibration

_COLLECTION_SIZE = 768


@functools.cache
def _get_calibration():
    return run_calibration(ClusterTask())


class GrowingChain(OfflineChain):
    def __init__(self, version_count, seed_offset=0):
        runner, recipe, result = _get_calibration()
        super().__init__(
            runner,
            InitialModel(result.weights, recipe, result.calibration, ""),
            create_genesis().parameters,
            ClusterDataset(2, 1024),
            seed=0,
            kept_version_count=LONG_VERSION_COUNT,
        )
        self._honest_seed, self._cheater_seed = 100 + seed_offset, 10_000
        self._cheater_data = ClusterDataset(3, 65_536)
        self.honest_results = [self.run_honest_turn() for _ in range(version_count)]

    def train_honest_child(self, concentration=0.3):
        self._honest_seed = seed = self._honest_seed + 1
        dataset = ClusterDataset(seed, 8192)
        sampler = CollectionSampler(dataset, np.random.default_rng(seed))
        indices = sampler.draw_collection(_COLLECTION_SIZE, concentration)
        return self.train_child(dataset, indices, STEP_COUNT, seed)

    def run_honest_turn(self, concentration=0.3):
        return self.submit_child(self.train_honest_child(concentration))

    def run_cheater_turn(self, name, is_probe=False):
        self._cheater_seed = seed = self._cheater_seed + 1
        strategy, dataset = load_strategy(name), self._cheater_data
        context = StrategyContext(
            runner=self.runner,
            recipe=self.model.recipe,
            calibration=self.calibration,
            recent_versions=self.versions[-strategy.version_count :],
            parent_version=self.head_version,
            dataset=dataset,
            indices=np.random.default_rng(seed).permutation(len(dataset))[:_COLLECTION_SIZE],
            seed=seed,
        )
        return self.submit_child(self.apply_codec(strategy.create_weights(context)), is_probe)

    def submit_delta(self, delta, is_probe=False):
        head = self.versions[-1]
        child = dataclasses.replace(head.copy(), parameters=head.parameters + np.float32(delta))
        return self.submit_child(self.apply_codec(child), is_probe)

    def compute_export_loss(self):
        count = self.model.recipe.count_export_versions(self.head_version)
        export = average_weights(self.versions[-count:])
        return self.runner.compute_mean_loss(export, ClusterDataset(4, 4096))


def is_conclusive_failure(result):
    """Return whether the turn failed, except on a finding that honest turns also cause."""
    return result.outcome not in ("accepted", "inconclusive") and not result.is_near_limit
