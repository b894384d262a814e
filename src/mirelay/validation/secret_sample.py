"""Random samples of the secret examples, on which weights are compared with one parent."""

import math
from collections.abc import Callable
from concurrent.futures import CancelledError
from functools import partial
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
    """A loss is not finite, or the task raises, although the parent's loss is finite."""


def select_evaluation_indices(secret_data: Dataset) -> Indices:
    """Return the examples of the published evaluation."""
    return np.random.default_rng(0).permutation(len(secret_data))[:_MAX_EVALUATION_EXAMPLE_COUNT]


def evaluate_parts(
    evaluate: Callable[[Indices], Losses], indices: Indices
) -> list[tuple[Indices, Losses | None]]:
    """Bisect `indices` while `evaluate` raises, and return the parts in order with their results.

    A single example that raises has the result None. If most examples do, their error is raised.
    """
    results: list[tuple[Indices, Losses | None]] = []
    pending, failure_count = [indices], 0
    while pending:
        part = pending.pop()
        try:
            results.append((part, evaluate(part)))
        except CancelledError:
            raise
        except Exception:  # A custom task can raise any type.
            if len(part) > 1:
                pending += reversed(np.array_split(part, 2))
            elif (failure_count := failure_count + 1) > len(indices) / 2:
                raise
            else:
                results.append((part, None))
    return results


class SecretSample:
    """Evaluates `parent` when it is created. All weights get the same batches and random masks."""

    def __init__(
        self, runner: ModelRunner, dataset: Dataset, parent: Weights, indices: Indices, seed: int
    ) -> None:
        self.parent, self.indices = parent, indices
        self._runner, self._dataset, self._seed = runner, dataset, seed
        self._is_evaluated = np.ones(len(indices), bool)
        try:
            self.parent_losses = self._compute_losses(parent)
        except Exception:  # noqa: BLE001 - The parent's own gate may have missed such examples.
            self._exclude_non_finite_examples(parent)

    def measure_harms(self, weights: Weights) -> Losses:
        """Return each example's rise in loss, which is 0 where the parent's loss is not finite."""
        try:
            losses = self._compute_losses(weights)
        except Exception:  # noqa: BLE001 - A custom task can raise any type.
            losses = self._repeat_evaluation(weights)
        is_counted = np.isfinite(self.parent_losses)
        if not np.isfinite(losses[is_counted]).all():
            raise NonFiniteLossError
        return np.where(is_counted, losses, 0) - np.where(is_counted, self.parent_losses, 0)

    def measure_finite_harms(self, weights: Weights) -> Losses:
        """Like `measure_harms`, but also 0 for a minority of examples on which `weights` fail."""
        try:
            self._exclude_non_finite_examples(weights)
        except Exception as error:
            self._compute_losses(self.parent)
            raise NonFiniteLossError from error
        return self.measure_harms(weights)

    def _repeat_evaluation(self, weights: Weights) -> Losses:
        """Blame `weights` for an error only if it recurs, and if the parent does not cause it."""
        try:
            return self._compute_losses(weights)
        except Exception as error:
            self._compute_losses(self.parent)
            raise NonFiniteLossError from error

    def _exclude_non_finite_examples(self, weights: Weights) -> None:
        evaluate = partial(self._runner.compute_losses, weights, self._dataset, seed=self._seed)
        parts = evaluate_parts(evaluate, self.indices)
        losses = np.concatenate([[np.nan] if values is None else values for _, values in parts])
        self._is_evaluated &= np.isfinite(losses)
        self.parent_losses = self._compute_losses(self.parent)

    def _compute_losses(self, weights: Weights) -> Losses:
        losses = np.full(len(self.indices), np.nan)
        if len(indices := self.indices[self._is_evaluated]):
            losses[self._is_evaluated] = self._runner.compute_losses(
                weights, self._dataset, indices, seed=self._seed
            )
        return losses


def compute_z_score(values: Losses, limit: float = 0.0) -> float:
    """Return by how many standard errors the mean of `values` exceeds `limit`."""
    error = float(values.std(ddof=1)) / math.sqrt(len(values))
    return (float(values.mean()) - limit) / max(error, 1e-30)
