"""Measures the next learning rate, metric and public limits, in a thread that no gate waits for."""

import asyncio
import logging
import time

import numpy as np
from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import upload_segment
from mirelay.protocol.api import NO_TURN_ID, Job
from mirelay.protocol.commands import ReportSteering
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.steering import STEERING_INTERVAL, Steering
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.types import BlobReference, to_micros
from mirelay.tasks.metric.blob import encode_metric
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import TaskError
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.public_limits import encode_limits
from mirelay.validation.rate_steering import steer_recipe
from mirelay.validation.references import measure_limits
from mirelay.validation.turn_settings import load_turn_settings, scale_learning_rate
from mirelay.validator.terms import Terms, TermsReader
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker
from mirelay.weights.model_weights import Weights

_logger = logging.getLogger(__name__)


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
        terms, version = await self._terms.fetch_terms(job), job.turn.parent_version + 1
        versions = [
            (await self._reader.get_weights(record.version, record.weights_hash)).weights
            for record in await self._reader.list_lineage(version, STEERING_INTERVAL + 1)
        ]
        try:
            steering, metric = await self.worker.run_function(
                self._measure_steering, terms, versions, version
            )
        except (CalibrationError, TaskError) as error:
            _logger.warning("Version %d keeps the previous rate and limits: %s", version, error)
            steering, metric = replace(terms.steering, version=version), None
        if metric is not None:
            steering = replace(steering, metric=await self._upload_metric(metric))
        return ReportSteering(
            job.turn.turn_id,
            compute_subject_hash(job.turn),
            job.steering_revision + 1,
            job.recipe_revision,
            steering,
        )

    def _measure_steering(
        self, terms: Terms, versions: list[Weights], version: int
    ) -> tuple[Steering, Metric | None]:
        runner, previous = self.worker.runner, terms.steering
        recipe, limits = load_turn_settings(runner.task, terms.record)
        rate_factor, metric = steer_recipe(
            runner,
            recipe,
            self.worker.secret_data,
            versions,
            version=version,
            previous_version=previous.version,
            rate_factor=previous.rate_factor,
            has_metric=previous.metric is not None,
            generator=np.random.default_rng(),
        )
        rate_factor_micros = previous.clip_rate_factor(to_micros(rate_factor))
        steering = replace(previous, version=version, rate_factor_micros=rate_factor_micros)
        limits = measure_limits(
            runner,
            scale_learning_rate(recipe, steering.rate_factor),
            metric or terms.metric,
            versions[-1],
            version,
            self.worker.secret_data,
            np.random.default_rng(),
            step_count=limits.step_count,
            max_step_count=limits.max_step_count,
            on_step=runner.start_step,
        )
        return replace(steering, limits_json=encode_limits(limits)), metric

    async def _upload_metric(self, metric: Metric) -> BlobReference:
        """Leave followers as long to fetch it, because nothing commits while a report waits."""
        data = await self.worker.run_function(encode_metric, metric)
        start_time = time.monotonic()
        blob = await upload_segment(self._client, self._key, NO_TURN_ID, 0, data)
        await asyncio.sleep(time.monotonic() - start_time)
        return blob
