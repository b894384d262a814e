"""Computes the frozen layers before a turn. It imports torch, and every call blocks."""

from mirelay.tasks.compute.backend_selection import verify_training_backend
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights


class CacheFiller:
    def __init__(self, runner: ModelRunner) -> None:
        self._runner, self._cache = runner, getattr(runner.task, "prefix_cache", None)
        self._cached_indices = set[int]()

    def clear_cache(self) -> None:
        self._cached_indices.clear()
        if self._cache is not None:
            self._cache.clear_entries()

    def cache_next_batch(self, weights: Weights, dataset: Dataset, indices: Indices) -> bool:
        """Return whether another call could add more of `indices`."""
        runner, cache = self._runner, self._cache
        missing = [index not in self._cached_indices for index in indices.tolist()]
        if cache is None or not any(missing):
            return False
        if not self._cached_indices:  # The precision is part of an entry's key.
            verify_training_backend(runner, weights, dataset)
        batch_indices = indices[missing][: runner.task.recipe.batch_size]
        backend, runner.evaluation_backend = runner.evaluation_backend, runner.training_backend
        try:
            runner.compute_losses(weights, dataset, batch_indices)
        finally:
            runner.evaluation_backend = backend
        self._cached_indices.update(batch_indices.tolist())
        return bool(cache.byte_count and not cache.is_full)
