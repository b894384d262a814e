"""Refreshes the metric and the public limits, in a thread that no gate waits for."""

import asyncio
import time

from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import upload_segment
from mirelay.protocol.api import NO_TURN_ID, Job
from mirelay.protocol.commands import ReportSteering
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.steering import MAX_METRIC_BYTES
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.types import BlobReference
from mirelay.tasks.metric.blob import encode_metric
from mirelay.tasks.metric.metric import Metric
from mirelay.validation.raising_examples import run_without_raising_examples
from mirelay.validation.steering import measure_steering
from mirelay.validation.turn_settings import load_turn_settings
from mirelay.validator.terms import TermsReader
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker


class SteeringRunner:
    def __init__(
        self,
        client: NetworkClient,
        key: SigningKey,
        worker: Worker,
        reader: VersionReader,
        terms: TermsReader,
    ) -> None:
        self.worker = worker
        self._client = client
        self._key = key
        self._reader = reader
        self._terms = terms

    async def run_job(self, job: Job) -> ReportSteering:
        """A turn without a version has failed on the head, as have others."""
        terms, version = await self._terms.fetch_terms(job), job.turn.parent_version
        if not (has_failed_turns := job.turn.version is None):
            version += 1
        (record,) = await self._reader.list_lineage(version, 1)
        _, head = await self._reader.get_weights(record.version, record.weights_hash)
        labels = (job.steering_revision,) if has_failed_turns else ()  # A repetition draws anew.
        runner = self.worker.runner
        recipe, _ = load_turn_settings(runner.task, terms.record)
        _, limits = terms.load_settings(runner.task, version)
        genesis = await self._client.get_genesis()
        steering, metric = await self.worker.run_function(
            run_without_raising_examples,
            runner,
            self.worker.secret_data,
            [head],
            lambda dataset: measure_steering(
                runner,
                dataset,
                recipe,
                limits,
                terms.steering,
                terms.metric,
                head,
                version,
                self.worker.create_generator("steering", record.weights_hash, *labels),
                has_metric=terms.steering.metric is not None,
                on_step=runner.start_step,
                has_failed_turns=has_failed_turns,
                max_metric_bytes=max(MAX_METRIC_BYTES, genesis.weights.size_bytes),
            ),
        )
        if metric is not None:
            steering = replace(steering, metric=await self._upload_metric(metric))
        return ReportSteering(
            job.turn.turn_id,
            compute_subject_hash(job.turn),
            job.steering_revision + 1,
            job.recipe_revision,
            steering,
        )

    async def _upload_metric(self, metric: Metric) -> BlobReference:
        """Leave followers as long to fetch it, because nothing commits while a report waits."""
        data = await self.worker.run_function(encode_metric, metric)
        start_time = time.monotonic()
        blob = await upload_segment(self._client, self._key, NO_TURN_ID, 0, data)
        await asyncio.sleep(time.monotonic() - start_time)
        return blob
