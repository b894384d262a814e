import numpy as np

from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from tests.support.tasks.recipe import ClusterDataset


class Chain:
    """Honest turns of one update, without codec or gate."""

    def __init__(self, rate, optimizer="whitened-muon", turn_count=8):
        self.runner = ModelRunner(load_task("tests.support.tasks.recipe:PlainTask", {}))
        fields = {"optimizer": optimizer, "learning_rate": rate, "batch_size": 128}
        self.recipe, self.dataset = create_recipe(self.runner.task, fields), ClusterDataset(8000)
        self.versions = [self.runner.create_initial_weights(0)]
        self.generator = np.random.default_rng(0)
        self.metric = measure_metric(self.runner, self.versions[0], self.dataset, np.arange(256))
        for _ in range(turn_count):
            self.versions.append(self.train_child(self.recipe))
        self.metric = measure_metric(self.runner, self.versions[-1], self.dataset, np.arange(1024))

    def train_child(self, recipe):
        indices = self.generator.choice(len(self.dataset), 128, replace=False)
        arguments = self.runner, recipe, self.versions[-1:], 0, self.dataset, indices
        return train_recipe_turn(*arguments, metric=self.metric)
