import functools

import numpy as np
import torch
from msgspec.structs import replace
from torch import nn

from mirelay.tasks.metric.metric import create_euclidean_metric
from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.gate import MAX_REFUSAL_COUNT, Acceptance, draw_sample, judge_child
from mirelay.validation.public_checks import compute_clip_factor, interpolate_weights, measure_delta
from mirelay.validation.references import measure_limits
from mirelay.weights.segment import encode_turn

RECIPE = RecipeSettings(optimizer="adamw", learning_rate=0.005)


class LinearDataset:
    def __init__(self, seed, row_count, output_count):
        coefficients = np.random.default_rng(0).normal(size=(32, output_count)) / 32**0.5
        generator = np.random.default_rng(seed)
        features = generator.normal(size=(row_count, 32))
        targets = features @ coefficients + 0.01 * generator.normal(size=(row_count, output_count))
        self._rows = torch.from_numpy(np.column_stack([features, targets])).float()

    def __len__(self):
        return len(self._rows)

    def load_batch(self, indices):
        return {"rows": self._rows[indices]}


class RegressionTask:
    recipe = TrainingRecipe()

    def __init__(self, output_count):
        self._output_count = output_count

    def create_model(self):
        return nn.Sequential(nn.Linear(32, 256), nn.GELU(), nn.Linear(256, self._output_count))

    def compute_losses(self, model, batch, generator):
        return (model(batch["rows"][:, :32]) - batch["rows"][:, 32:]).square().mean(dim=1)


class StalledGate:
    """The last steps of `parent` have a tenth of the rate, so each honest turn raises its loss."""

    def __init__(self, output_count, secret_count=1024):
        self.runner = ModelRunner(RegressionTask(output_count))
        self.metric = create_euclidean_metric(self.runner.manifest)
        self.secret_data = LinearDataset(1, secret_count, output_count)
        self._data = LinearDataset(2, 65_536, output_count)
        self.parent = self.runner.create_initial_weights(0)
        self.parent = self.train_weights(0, 800)
        self.parent = self.train_weights(1, 400, replace(RECIPE, learning_rate=0.0005))

    def train_weights(self, seed, step_count, recipe=RECIPE):
        indices = np.random.default_rng(seed).permutation(len(self._data))
        arguments = self.runner, recipe, [self.parent], 0, self._data, indices
        return train_recipe_turn(*arguments, metric=None, seed=seed, step_count=step_count).copy()

    def measure_limits(self, includes_longest_turn=True, **options):
        """As the refresh does after three failures on `parent`."""
        arguments = self.runner, RECIPE, self.metric, self.parent, 0, self.secret_data
        generator = np.random.default_rng(0)
        return measure_limits(
            *arguments, generator, includes_longest_turn=includes_longest_turn, **options
        )

    def judge_weights(self, limits, trained):
        """Return the version that the stock client's submission of `trained` becomes, or None."""
        child = encode_turn(self.parent, "0" * 64, 1, trained, limits.bits_per_parameter)[1]
        factor = compute_clip_factor(limits, self.metric.compute_delta_norm(self.parent, child))
        child = interpolate_weights(self.parent, child, factor)
        sample = draw_sample(
            self.runner, self.secret_data, limits, self.parent, np.random.default_rng(0)
        )
        verdict = judge_child(
            limits,
            sample,
            child,
            measure_delta(self.metric, self.parent, child),
            None,
            refusal_count=MAX_REFUSAL_COUNT,
        )
        return verdict.version if isinstance(verdict, Acceptance) else None

    def compute_loss(self, weights):
        return self.runner.compute_losses(weights, self._data, np.arange(4096)).mean()


get_gate = functools.cache(StalledGate)
