"""Trains on the operator's own data until the model overfits (journal/initial-training.md)."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from mirelay.operator.estimates import Quality, TrainingSummary
from mirelay.tasks.quality import measure_quality
from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Indices
from mirelay.weights.model_weights import RunningMean, Weights

# An evaluation follows each interval of steps. No interval has fewer examples than an evaluation.
_EVALUATION_EXAMPLE_COUNT = 1024
_INTERVAL_SHARE = 1 / 3  # Of the preceding steps.
_SNAPSHOTS_PER_INTERVAL = 8
_MAX_UNIMPROVED_INTERVAL_COUNT = 2


@dataclass(frozen=True)
class InitialTrainer:
    runner: ModelRunner
    recipe: RecipeSettings
    training_data: Dataset
    secret_data: Dataset

    def evaluate_weights(self, weights: Weights) -> Quality:
        """Every call reads the same sample of `secret_data`."""
        count = min(len(self.secret_data), _EVALUATION_EXAMPLE_COUNT)
        indices = np.random.default_rng(0).choice(len(self.secret_data), count, replace=False)
        loss, metrics = measure_quality(
            self.runner, weights, self.secret_data, indices, allows_slow_metrics=True
        )
        return Quality(loss, metrics.get("accuracy"), metrics.get("word_error_rate"))

    def train_weights(
        self,
        weights: Weights,
        indices: Indices,
        max_step_count: int,
        on_progress: Callable[[float], None],
    ) -> tuple[Weights, TrainingSummary]:
        """Return the mean weights of the interval with the lowest held-out loss, or `weights`.

        Averaging replaces a decay of the learning rate, which would need the step count in advance.
        `indices` must be shuffled. `on_progress` receives the used share of `max_step_count`.
        """
        # Distillation would pull toward the predictions of an untrained output layer.
        recipe, start_time = replace(self.recipe, distillation_weight=0.0), time.monotonic()
        best_quality, unimproved_count = self.evaluate_weights(weights), 0
        if math.isnan(best_quality.loss):  # An untrained model can overflow.
            best_quality = Quality(math.inf, best_quality.accuracy)
        min_length = _EVALUATION_EXAMPLE_COUNT / recipe.batch_size
        arguments = self.runner, recipe, weights, self.training_data, indices
        with start_recipe_session(*arguments, seed=0) as session:
            while unimproved_count < _MAX_UNIMPROVED_INTERVAL_COUNT and (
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
                    on_progress(session.step_count / max_step_count)
                unimproved_count += 1
                if (quality := self.evaluate_weights(mean.get_weights())).loss < best_quality.loss:
                    weights, best_quality, unimproved_count = mean.get_weights(), quality, 0
        return weights, TrainingSummary(
            quality=best_quality,
            example_count=session.used_example_count,
            epoch_count=session.step_count * recipe.batch_size / session.used_example_count,
            elapsed_s=time.monotonic() - start_time,
            is_converged=unimproved_count > 0,
        )
