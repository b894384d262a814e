"""Scores the anchor of each version on the test set, in the background."""

import asyncio
import math
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.simulation.history import HistoryWriter, VersionScored
from mirelay.simulation.progress import wait_for_version
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset
from mirelay.validation.history import ANCHOR_LENGTH
from mirelay.weights.model_weights import Weights, average_weights
from mirelay.weights.parallel import lower_thread_priority


def compute_anchor_loss(runner: ModelRunner, test_data: Dataset, versions: list[Weights]) -> float:
    """Return the test loss of the model that `model export` writes. `versions` ends at the head."""
    return runner.compute_mean_loss(average_weights(versions[-ANCHOR_LENGTH:]), test_data)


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
        self.latest_loss = math.nan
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
        self.latest_loss = loss = await asyncio.get_running_loop().run_in_executor(
            self._executor, compute_anchor_loss, self._runner, self._test_data, versions
        )
        self._history.write_record(VersionScored(version, loss))
        return loss
