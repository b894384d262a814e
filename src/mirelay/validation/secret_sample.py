"""Random samples of the secret examples, on which weights are compared with one parent."""

import math
from typing import NamedTuple

import numpy as np

from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.weights.model_weights import Weights

MIN_SECRET_EXAMPLE_COUNT = 1024

_MAX_EVALUATION_EXAMPLE_COUNT = 4096  # journal/published-metrics.md


class HashedWeights(NamedTuple):
    weights_hash: str
    weights: Weights


class NonFiniteLossError(ArithmeticError):
    """A loss is not finite, although the parent's is."""


def select_evaluation_indices(secret_data: Dataset) -> Indices:
    """Return the examples of the published evaluation."""
    return np.random.default_rng(0).permutation(len(secret_data))[:_MAX_EVALUATION_EXAMPLE_COUNT]


class SecretSample:
    """Evaluates `parent` when it is created. All weights get the same random masks."""

    def __init__(
        self, runner: ModelRunner, dataset: Dataset, parent: Weights, indices: Indices, seed: int
    ) -> None:
        self.indices = indices
        self._runner, self._dataset, self._seed = runner, dataset, seed
        self._parent_losses = runner.compute_losses(parent, dataset, indices, seed=seed)

    def measure_harms(self, weights: Weights) -> Losses:
        """Return each example's rise in loss, which is 0 where the parent's loss is not finite."""
        losses = self._runner.compute_losses(weights, self._dataset, self.indices, seed=self._seed)
        is_counted = np.isfinite(self._parent_losses)
        if not np.isfinite(losses[is_counted]).all():
            raise NonFiniteLossError
        return np.where(is_counted, losses, 0) - np.where(is_counted, self._parent_losses, 0)


def compute_z_score(values: Losses, limit: float = 0.0) -> float:
    """Return by how many standard errors the mean of `values` exceeds `limit`."""
    error = float(values.std(ddof=1)) / math.sqrt(len(values))
    return (float(values.mean()) - limit) / max(error, 1e-30)
