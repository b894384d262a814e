"""A chain that tests may append to, judged and paid by the network's rules."""

import dataclasses
import functools

import numpy as np

from mirelay.operator.genesis.model import InitialModel
from mirelay.operator.rehearsals.offline_chain import OfflineChain
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import LONG_VERSION_COUNT, StrategyContext
from mirelay.tasks.metric.blob import encode_metric
from tests.ledger.driver import create_genesis
from tests.validation.offline_chain import (
    STEP_COUNT,
    ClusterDataset,
    ClusterTask,
    draw_collection,
    train_version_0,
)

# The default optimizer of pretrained models.
PRECONDITIONED_FIELDS = {"optimizer": "whitened-muon", "learning_rate": 0.3, "epoch_limit": 1}

_COLLECTION_SIZE = 768


@functools.cache
def _get_initial_model(task_type, dataset_type, **recipe_fields):
    runner, recipe, weights, metric, limits = train_version_0(
        task_type(), dataset_type, **recipe_fields
    )
    return runner, InitialModel(weights, recipe, limits, "", metric_blob=encode_metric(metric))


class GrowingChain(OfflineChain):
    def __init__(
        self,
        version_count,
        seed_offset=0,
        task_type=ClusterTask,
        dataset_type=ClusterDataset,
        **recipe_fields,
    ):
        super().__init__(
            *_get_initial_model(task_type, dataset_type, **recipe_fields),
            create_genesis().parameters,
            dataset_type(2, 1024),
            seed=0,
            kept_version_count=LONG_VERSION_COUNT,
        )
        self._honest_seed, self._cheater_seed = 100 + seed_offset, 10_000
        self._dataset_type, self.cheater_data = dataset_type, dataset_type(3, 65_536)
        self.honest_results = [self.run_honest_turn() for _ in range(version_count)]

    def train_honest_child(self, concentration=0.3, size=_COLLECTION_SIZE):
        self._honest_seed = seed = self._honest_seed + 1
        dataset = self._dataset_type(seed, 8192)
        indices = draw_collection(dataset, size, concentration, np.random.default_rng(seed))
        return self.train_child(dataset, indices, STEP_COUNT, seed)

    def train_cheater_child(self, dataset, seed):
        return self.train_child(dataset, np.arange(len(dataset)), STEP_COUNT, seed)

    def run_honest_turn(self, concentration=0.3):
        return self.submit_child(self.train_honest_child(concentration))

    def run_cheater_turn(self, name, is_probe=False, size=_COLLECTION_SIZE):
        self._cheater_seed += 1
        strategy = load_strategy(name)
        context = self.create_context(self._cheater_seed, strategy.version_count, size)
        return self.submit_child(strategy.create_weights(context), is_probe)

    def create_context(self, seed, version_count, size=_COLLECTION_SIZE):
        dataset = self.cheater_data
        return StrategyContext(
            runner=self.runner,
            recipe=self.recipe,
            metric=self.metric,
            limits=self.limits,
            recent_versions=self.versions[-version_count:],
            parent_version=self.head_version,
            dataset=dataset,
            indices=np.random.default_rng(seed).permutation(len(dataset))[:size],
            seed=seed,
        )

    def submit_delta(self, delta, is_probe=False):
        head = self.versions[-1]
        child = dataclasses.replace(head.copy(), parameters=head.parameters + np.float32(delta))
        return self.submit_child(child, is_probe)

    def compute_export(self):
        return self.export.copy()

    def compute_export_loss(self):
        return self.runner.compute_mean_loss(self.compute_export(), ClusterDataset(4, 4096))

    def compute_accuracy(self, weights, batch):
        """`batch` is that of a `ClusterDataset`."""
        [logits] = self.runner.map_batches(
            weights, [batch], lambda model, _: model(batch["vectors"])
        )
        return float((logits.argmax(dim=1) == batch["labels"]).float().mean())
