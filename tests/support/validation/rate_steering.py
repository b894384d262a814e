import numpy as np
from msgspec.structs import replace

from mirelay.protocol.steering import STEERING_INTERVAL
from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.rate_steering import (
    find_initial_rate,
    steer_recipe,
)
from tests.support.tasks.recipe import ClusterDataset


class Chain:
    def __init__(self, rate, optimizer="whitened-muon"):
        self.runner = ModelRunner(load_task("tests.support.tasks.recipe:PlainTask", {}))
        fields = {"optimizer": optimizer, "learning_rate": rate, "batch_size": 128}
        self.recipe, self.dataset = create_recipe(self.runner.task, fields), ClusterDataset(8000)
        self.versions = [self.runner.create_initial_weights(0)]
        self.metric = measure_metric(self.runner, self.versions[0], self.dataset, np.arange(256))
        self.generator, self.rate_factor = np.random.default_rng(0), 1.0

    def run_interval(self):
        """Return the steered rate."""
        recipe = replace(self.recipe, learning_rate=self.rate_factor * self.recipe.learning_rate)
        for _ in range(STEERING_INTERVAL):
            indices = self.generator.choice(len(self.dataset), 128, replace=False)
            arguments = self.runner, recipe, self.versions[-1:], 0, self.dataset, indices
            self.versions.append(train_recipe_turn(*arguments, metric=self.metric))
        self.rate_factor, metric = steer_recipe(
            self.runner,
            self.recipe,
            self.dataset,
            self.versions,
            version=len(self.versions) - 1,
            previous_version=len(self.versions) - 1 - STEERING_INTERVAL,
            rate_factor=self.rate_factor,
            has_metric=True,
            generator=self.generator,
        )
        self.metric = metric or self.metric
        return self.rate_factor * self.recipe.learning_rate

    def find_initial_rate(self):
        return find_initial_rate(
            self.runner, self.recipe, self.versions[0], self.metric, self.dataset, self.generator
        )
