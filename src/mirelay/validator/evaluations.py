"""Measures the exported model on the secret examples, and refits a classifier's biases."""

import numpy as np
from msgspec import UNSET, UnsetType
from torch import Tensor

from mirelay.client.errors import InvalidResponseError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol import averages
from mirelay.protocol.api import Job
from mirelay.protocol.commands import ReportEvaluation
from mirelay.protocol.evaluations import create_evaluation
from mirelay.protocol.records import Evaluation
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.tasks.classification import compute_class_metrics
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.bias_refit import fit_bias_offsets
from mirelay.tasks.training.quality import measure_quality
from mirelay.validation.raising_examples import run_without_raising_examples
from mirelay.validation.secret_sample import select_evaluation_indices
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker

_MAX_REFIT_EXAMPLE_COUNT = 16_384


class Evaluator:
    def __init__(self, client: NetworkClient, worker: Worker, reader: VersionReader) -> None:
        self._client, self.worker, self._reader = client, worker, reader

    async def run_job(self, job: Job) -> ReportEvaluation:
        turn, subject_hash = job.turn, compute_subject_hash(job.turn)
        if turn.version is None:
            raise InvalidResponseError("The job has no version.")
        is_first = (await self._client.get_status()).evaluation is None
        initial = (await self.evaluate_average(0))[0] if is_first else None
        evaluation, bias_refit = await self.evaluate_average(turn.version)
        return ReportEvaluation(turn.turn_id, subject_hash, evaluation, initial, bias_refit)

    async def evaluate_average(
        self, version: int
    ) -> tuple[Evaluation, averages.BiasRefit | UnsetType]:
        """The evaluation omits the refit, whose own examples would overstate its gain."""
        worker, average = self.worker, await self._reader.get_average(version)
        runner, weights = worker.runner, average.weights

        def measure_average(dataset: Dataset) -> tuple[Evaluation, averages.BiasRefit | UnsetType]:
            indices, outputs = select_evaluation_indices(dataset), list[Tensor]()
            order = np.random.default_rng(0).permutation(len(dataset))  # It starts with `indices`.

            def keep_outputs(logits: Tensor, labels: Tensor) -> None:
                outputs.extend((logits[: len(indices)], labels[: len(indices)]))

            arguments = runner, weights, dataset, order[:_MAX_REFIT_EXAMPLE_COUNT], keep_outputs
            offsets = fit_bias_offsets(*arguments) if version else None
            if outputs and runner.is_built_in:  # A custom task can define other metrics.
                losses, values = compute_class_metrics(*outputs)
                loss = float(losses.double().mean())
                metrics = {"accuracy": float(values["accuracy"].double().mean())}
            else:
                loss, metrics = measure_quality(
                    runner, weights, dataset, indices, allows_slow_metrics=True
                )
            rates = metrics.get("accuracy"), metrics.get("word_error_rate")
            count = max(len(average.list_versions()), 1)
            evaluation = create_evaluation(version, count, loss, *rates)
            if offsets is None or len(offsets.values) > averages.MAX_BIAS_COUNT:
                return evaluation, UNSET
            steps = np.nan_to_num(offsets.values * averages.BIAS_STEPS_PER_UNIT).round()
            steps = steps.clip(-averages.MAX_BIAS_STEP_COUNT, averages.MAX_BIAS_STEP_COUNT)
            return evaluation, averages.BiasRefit(version, offsets.tensor_name, (*map(int, steps),))

        return await worker.run_function(
            run_without_raising_examples, runner, worker.secret_data, [weights], measure_average
        )
