"""The recipe, the steering record and the metric under which a turn is judged."""

import asyncio
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from mirelay.client.metric_files import MetricFiles
from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import read_verified_blob
from mirelay.protocol.api import Job, NetworkStatus
from mirelay.protocol.network import RecipeRecord
from mirelay.protocol.records import Turn
from mirelay.protocol.steering import Steering
from mirelay.protocol.types import BlobReference
from mirelay.tasks.metric.blob import decode_metric
from mirelay.tasks.metric.metric import Metric, create_euclidean_metric
from mirelay.tasks.task import Task
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.validation.public_limits import GateLimits, adapt_limits
from mirelay.validation.turn_settings import load_turn_settings
from mirelay.weights.manifest import Manifest

_MAX_METRIC_COUNT = 3


class Terms(NamedTuple):
    record: RecipeRecord
    steering: Steering
    metric: Metric
    bits_per_parameter: float  # Of the genesis record. Older stored limits have the default.

    def load_settings(self, task: Task, parent_version: int) -> tuple[RecipeSettings, GateLimits]:
        recipe, limits = load_turn_settings(task, self.record, self.steering)
        limits = replace(limits, bits_per_parameter=self.bits_per_parameter)
        return recipe, adapt_limits(limits, recipe, parent_version)


class TermsReader:
    def __init__(self, client: NetworkClient, directory: Path, manifest: Manifest) -> None:
        self._client = client
        self._files = MetricFiles(client, directory)
        self._manifest = manifest
        self._metrics: dict[BlobReference | None, Metric] = {}  # The most recently used is last.

    async def fetch_terms(
        self, subject: Turn | Job | NetworkStatus | None = None, *, reloads_metric: bool = False
    ) -> Terms:
        """By default, return those of a turn that is assigned now. A cached result needs no I/O.

        With `reloads_metric`, the metric is decoded again from verified bytes.
        """
        subject = subject or await self._client.get_status(allows_overtaking=True)
        record = await self._client.get_recipe(subject.recipe_revision)
        steering = await self._client.get_steering(subject.steering_revision)
        if reloads_metric or (metric := self._metrics.get(steering.metric)) is None:
            metric = await self._load_metric(steering)
        self._metrics.pop(steering.metric, None)
        self._metrics[steering.metric] = metric
        if len(self._metrics) > _MAX_METRIC_COUNT:
            del self._metrics[next(iter(self._metrics))]
        genesis = await self._client.get_genesis()
        return Terms(record, steering, metric, genesis.parameters.bits_per_parameter)

    async def _load_metric(self, steering: Steering) -> Metric:
        blob, path = steering.metric, await self._files.fetch_metric(steering)
        if blob is None or path is None:
            return create_euclidean_metric(self._manifest)
        content = await asyncio.to_thread(read_verified_blob, blob.hash, path)
        return await asyncio.to_thread(decode_metric, content, self._manifest)
