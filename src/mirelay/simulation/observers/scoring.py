"""Scores models on the test set."""

import asyncio
import math
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch

from mirelay.client.averages import AverageReader
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.simulation.history import HistoryWriter, VersionScored
from mirelay.simulation.progress import wait_for_version
from mirelay.tasks.compute.backend_selection import select_evaluation_backend
from mirelay.tasks.task import Batch, Dataset, MetricTask, Task
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

_MAX_SHARD_COUNT = 8
# With so many frozen parameters, float32 and large batches would take a quarter of an hour.
_LARGE_FROZEN_COUNT, _LARGE_BATCH_SIZE = 100_000_000, 16

_BatchScore = tuple[torch.Tensor, Mapping[str, torch.Tensor]]


class Score(NamedTuple):
    test_loss: float
    metrics: dict[str, float]


class ScoringSet:
    """The test set in memory. Each batch has its own seed, so threads do not change a score."""

    def __init__(self, task: Task, dataset: Dataset) -> None:
        self.task = task
        self._runner = ModelRunner(task)
        runner, indices = self._runner, np.arange(len(dataset))
        frozen_count = sum(spec.element_count for spec in runner.manifest.frozen_specs)
        is_large = frozen_count >= _LARGE_FROZEN_COUNT
        weights, delta_norm = runner.create_initial_weights(0), math.inf if is_large else 0.0
        select_evaluation_backend(runner, weights, dataset, delta_norm=delta_norm)
        parts = np.array_split(
            indices, math.ceil(len(indices) / _LARGE_BATCH_SIZE) if is_large else 1
        )
        self._batches = [batch for part in parts for batch in runner.load_batches(dataset, part)]

    def score_weights(self, weights: Weights, thread_count: int = 1) -> Score:
        shard_count = max(thread_count // torch.get_num_threads(), 1)
        shard_count = min(shard_count, _MAX_SHARD_COUNT, len(self._batches))
        shards = np.array_split(np.arange(len(self._batches)), shard_count)
        with ThreadPoolExecutor(shard_count) as executor:
            results = executor.map(
                lambda shard: self._score_batches(weights, shard.tolist()), shards
            )
            losses, metrics = zip(*(item for result in results for item in result), strict=True)
        means = {name: _compute_mean([values[name] for values in metrics]) for name in metrics[0]}
        return Score(_compute_mean(losses), means)

    def _score_batches(self, weights: Weights, batch_indices: list[int]) -> list[_BatchScore]:
        task, seeds = self.task, iter(batch_indices)

        def score_batch(model: torch.nn.Module, batch: Batch) -> _BatchScore:
            generator = torch.Generator().manual_seed(next(seeds))
            if isinstance(task, MetricTask):
                return task.compute_metrics(model, batch, generator)
            return task.compute_losses(model, batch, generator), {}

        batches = [self._batches[index] for index in batch_indices]
        return self._runner.map_batches(weights, batches, score_batch)


def _compute_mean(batch_values: Sequence[torch.Tensor]) -> float:
    return torch.cat(list(batch_values)).double().mean().item()


class VersionScorer:
    """Scores the model that `model export` writes for a version."""

    def __init__(
        self,
        client: NetworkClient,
        directory: Path,
        test_set: ScoringSet,
        thread_count: int,
        history: HistoryWriter,
    ) -> None:
        self._client = client
        self._averages = AverageReader(client, WeightsSynchronizer(client, directory), directory)
        self._test_set = test_set
        self._thread_count = thread_count
        self._history = history

    async def score_version(self, version: int) -> float:
        # The caller may have read a replica that is further ahead.
        await wait_for_version(self._client, version)
        refit = await self._client.get_bias_refit()
        average = await self._averages.get_average(version)
        weights = average.apply_bias_refit(refit if refit and refit.version <= version else None)
        score = await asyncio.to_thread(self._test_set.score_weights, weights, self._thread_count)
        self._history.write_record(VersionScored(version, *score))
        return score.test_loss
