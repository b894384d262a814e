"""The product's offline chain, with cheaters and a test set."""

import copy

import numpy as np

from mirelay.operator.offline_chain import OfflineChain
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import LONG_VERSION_COUNT, StrategyContext
from mirelay.weights.model_weights import average_weights


class Chain(OfflineChain):
    def __init__(self, inputs, seed):
        """`inputs` is the result of `prepare_inputs`, which `simulate` also starts from."""
        self.inputs, self.recipe = inputs, inputs.model.recipe
        super().__init__(
            inputs.runner,
            inputs.model,
            inputs.specification.create_uncalibrated_parameters(),
            inputs.runner.task.load_dataset(inputs.specification.secret_data),
            seed=seed,
            kept_version_count=max(LONG_VERSION_COUNT, self.recipe.export_version_count),
        )

    def train_honest_child(self, dataset, step_budget, seed):
        return self.train_child(dataset, np.arange(len(dataset)), step_budget, seed)

    def create_cheater_child(self, name, dataset, indices, seed):
        strategy = load_strategy(name)
        context = StrategyContext(
            runner=self.runner,
            recipe=self.recipe,
            calibration=self.calibration,
            recent_versions=self.versions[-strategy.version_count :],
            parent_version=self.head_version,
            dataset=dataset,
            indices=indices,
            seed=seed,
        )
        return self.apply_codec(strategy.create_weights(context))

    def submit_child(self, child, is_probe=False):
        """A refused probe must not raise the copy detector's limit for later turns."""
        detector = self.cache.copy_detector
        if is_probe:
            self.cache.copy_detector = copy.deepcopy(detector)
        record = {"version": self.head_version} | super().submit_child(child, is_probe)._asdict()
        self.cache.copy_detector = detector
        return record

    def compute_export_loss(self):
        count = self.recipe.count_export_versions(self.head_version)
        test_data = self.runner.task.load_dataset(self.inputs.test_data_path)
        return self.runner.compute_mean_loss(average_weights(self.versions[-count:]), test_data)
