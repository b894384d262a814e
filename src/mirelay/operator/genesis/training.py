"""Trains on the operator's own data until the model overfits (journal/initial-training.md)."""

import math
import time
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from mirelay.operator.genesis.estimates import Quality, TrainingSummary
from mirelay.operator.genesis.head import compute_features, fit_head
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.quality import measure_quality
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import RunningMean, Weights

# An evaluation follows each interval of steps. No interval has fewer examples than an evaluation.
EVALUATION_EXAMPLE_COUNT = 1024
_INTERVAL_SHARE = 1 / 3  # Of the preceding steps.
_SNAPSHOTS_PER_INTERVAL = 8
_DECODED_EXAMPLE_COUNT = 128
_NEW_HEAD_SCALE = 0.5  # A chain ends a point higher from an underconfident head.


@dataclass(frozen=True)
class InitialTrainer:
    runner: ModelRunner
    recipe: RecipeSettings
    training_data: Dataset
    secret_data: Dataset

    def evaluate_weights(self, weights: Weights) -> Quality:
        """Every call reads the same sample of `secret_data`."""
        error_rate = self._measure_word_error_rate(weights)
        return replace(self._evaluate_quickly(weights), word_error_rate=error_rate)

    def fit_head(
        self, weights: Weights, head_name: str, indices: Indices
    ) -> tuple[Weights, TrainingSummary]:
        start_time, arguments = time.monotonic(), (self.runner, weights, head_name)
        weights = fit_head(
            weights,
            head_name,
            compute_features(*arguments, self.training_data, indices),
            compute_features(*arguments, self.secret_data, self._sample_secret_indices()),
            _NEW_HEAD_SCALE,
        )
        quality, elapsed_s = self._evaluate_quickly(weights), time.monotonic() - start_time
        return weights, TrainingSummary(quality, len(indices), 1.0, elapsed_s, is_converged=True)

    def train_weights(
        self,
        weights: Weights,
        indices: Indices,
        max_step_count: int,
        is_pretrained: bool = False,
    ) -> tuple[Weights, TrainingSummary]:
        """Return the mean weights of the interval with the lowest held-out loss, or `weights`.

        Averaging replaces a decay of the learning rate, which would need the step count in advance.
        `indices` must be shuffled.
        """
        # Distillation would pull toward the predictions of an untrained output layer.
        recipe, start_time = replace(self.recipe, distillation_weight=0.0), time.monotonic()
        best_quality, unimproved_count = self._evaluate_quickly(weights), 0
        if math.isnan(best_quality.loss):  # An untrained model can overflow.
            best_quality = Quality(math.inf, best_quality.accuracy)
        max_unimproved_count = 1 if is_pretrained else 2  # Random weights can start on a plateau.
        min_length = EVALUATION_EXAMPLE_COUNT / recipe.batch_size
        arguments = self.runner, recipe, weights, self.training_data, indices
        with start_recipe_session(*arguments, seed=0) as session:
            while unimproved_count < max_unimproved_count and (
                remaining_count := max_step_count - session.step_count
            ):
                length = math.ceil(max(min_length, _INTERVAL_SHARE * session.step_count))
                if remaining_count < 1.5 * length:  # The next interval would be too short.
                    length = remaining_count
                mean = RunningMean()
                for steps in np.array_split(range(length), min(length, _SNAPSHOTS_PER_INTERVAL)):
                    for _ in steps:
                        run_recipe_step(session, recipe, 0)
                    mean.add_weights(session.get_live_weights())
                unimproved_count += 1
                if (quality := self._evaluate_quickly(mean.get_weights())).loss < best_quality.loss:
                    weights, best_quality, unimproved_count = mean.get_weights(), quality, 0
        return weights, TrainingSummary(
            quality=replace(best_quality, word_error_rate=self._measure_word_error_rate(weights)),
            example_count=session.used_example_count,
            epoch_count=session.step_count * recipe.batch_size / session.used_example_count,
            elapsed_s=time.monotonic() - start_time,
            is_converged=unimproved_count > 0,
        )

    def _evaluate_quickly(self, weights: Weights) -> Quality:
        indices = self._sample_secret_indices()
        loss, metrics = measure_quality(self.runner, weights, self.secret_data, indices)
        return Quality(loss, metrics.get("accuracy"))

    def _sample_secret_indices(self, max_count: int = EVALUATION_EXAMPLE_COUNT) -> Indices:
        count = len(self.secret_data)
        return np.random.default_rng(0).choice(count, min(count, max_count), replace=False)

    def _measure_word_error_rate(self, weights: Weights) -> float | None:
        if not getattr(self.runner.task, "has_slow_metrics", False):
            return None
        indices = self._sample_secret_indices(_DECODED_EXAMPLE_COUNT)
        _, metrics = measure_quality(
            self.runner, weights, self.secret_data, indices, allows_slow_metrics=True
        )
        return metrics.get("word_error_rate")
