"""Scores the anchor of each version on the test set, in the background."""

import asyncio
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
import torch

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.simulation.history import HistoryWriter, VersionScored
from mirelay.simulation.progress import wait_for_version
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, MetricTask
from mirelay.validation.history import ANCHOR_LENGTH
from mirelay.weights.model_weights import Weights, average_weights
from mirelay.weights.parallel import lower_thread_priority


class Score(NamedTuple):
    test_loss: float
    metrics: dict[str, float]


def score_weights(runner: ModelRunner, test_data: Dataset, weights: Weights) -> Score:
    if not isinstance(task := runner.task, MetricTask):
        return Score(runner.compute_mean_loss(weights, test_data), {})
    generator = torch.Generator().manual_seed(0)
    results = runner.map_batches(
        weights,
        runner.load_batches(test_data, np.arange(len(test_data))),
        lambda model, batch: task.compute_metrics(model, batch, generator),
    )
    losses, metrics = zip(*results, strict=True)
    means = {name: _compute_mean([values[name] for values in metrics]) for name in metrics[0]}
    return Score(_compute_mean(losses), means)


def score_anchor(runner: ModelRunner, test_data: Dataset, versions: list[Weights]) -> Score:
    """Score the model that `model export` writes by default. `versions` ends at the head."""
    return score_weights(runner, test_data, average_weights(versions[-ANCHOR_LENGTH:]))


def _compute_mean(batch_values: Sequence[torch.Tensor]) -> float:
    return torch.cat(list(batch_values)).double().mean().item()


class AnchorScorer:
    """Computes in one thread of low priority, so that it yields the CPU to the network."""

    def __init__(
        self,
        client: NetworkClient,
        directory: Path,
        runner: ModelRunner,
        test_data: Dataset,
        history: HistoryWriter,
    ) -> None:
        self._history = history
        self._client = client
        self._synchronizer = WeightsSynchronizer(client, directory, cache_size=ANCHOR_LENGTH + 1)
        self._runner = runner
        self._test_data = test_data
        self._executor = ThreadPoolExecutor(1, initializer=lower_thread_priority)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def score_version(self, version: int) -> float:
        # The caller may have read a replica that is further ahead.
        await wait_for_version(self._client, version)
        lineage = await self._synchronizer.get_lineage(version, ANCHOR_LENGTH)
        versions = [await self._synchronizer.get_weights(item.version) for item in lineage[::-1]]
        score = await asyncio.get_running_loop().run_in_executor(
            self._executor, score_anchor, self._runner, self._test_data, versions
        )
        self._history.write_record(VersionScored(version, *score))
        return score.test_loss
