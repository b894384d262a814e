"""Runs honest turns on the exact weights, recipe and limits that a ledger entry would publish.

journal/bugs/F1765-init-proves-nothing.md has the reasons for the thresholds.
"""

import dataclasses
import logging
from collections import Counter

import numpy as np

from mirelay.operator.genesis.model import InitialModel
from mirelay.operator.rehearsals.offline_chain import OfflineChain, TurnResult
from mirelay.protocol.network import Parameters
from mirelay.protocol.steering import MAX_METRIC_BYTES, Steering
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.backend_selection import is_bfloat16_sufficient
from mirelay.tasks.custom.format1_task import Format1Task
from mirelay.tasks.data.subsets import create_subset
from mirelay.tasks.task import Dataset, TaskError
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.public_limits import decode_limits, encode_limits
from mirelay.validation.secret_sample import MIN_SECRET_EXAMPLE_COUNT
from mirelay.validation.steering import measure_steering
from mirelay.weights.manifest import TensorRole

_MAX_JUDGING_EXAMPLE_COUNT = 2048
_MAX_TURN_COUNT, _MAX_LONGEST_TURN_COUNT = 8, 3
_MIN_REPORTED_FAILURE_COUNT = 3

_logger = logging.getLogger(__name__)


def check_trial_turns(
    runner: ModelRunner,
    model: InitialModel,
    parameters: Parameters,
    secret_data: Dataset,
    version: int = 0,
) -> None:
    """Raise unless children of `model.weights` pass the self-check, gate, audit and steering.

    `version` is the number of those weights.
    """
    model = dataclasses.replace(model, limits=decode_limits(encode_limits(model.limits)))
    backend = runner.evaluation_backend
    if not is_bfloat16_sufficient(model.weights, model.limits.euclidean_norm):
        runner.evaluation_backend = Backend(backend.device)
    try:
        trial = _Trial(runner, model, parameters, secret_data, version)
        trial.check_gated_turns(trial.check_longest_turn())
        trial.check_steering()
    except RuntimeError as error:
        raise TaskError(f"validators could not judge an honest turn: {error}") from error
    finally:
        runner.evaluation_backend = backend


class _Trial:
    """Its turns, like a contributor's, train on examples that the model and the gate lack."""

    def __init__(
        self,
        runner: ModelRunner,
        model: InitialModel,
        parameters: Parameters,
        secret_data: Dataset,
        version: int,
    ) -> None:
        self._secret_data, self._generator = secret_data, np.random.default_rng(version)
        count = min(len(secret_data) // 2, _MAX_JUDGING_EXAMPLE_COUNT)
        judging, self._pool = np.split(self._generator.permutation(len(secret_data)), [count])
        judging = np.resize(judging, max(count, MIN_SECRET_EXAMPLE_COUNT))
        dataset = create_subset(secret_data, judging)
        self._chain = OfflineChain(runner, model, parameters, dataset, seed=0, version=version)
        if not (self._chain.gradient.calibrated.any() or isinstance(runner.task, Format1Task)):
            raise TaskError(
                "the gradient of the loss on secret_data is 0 or not finite in every batch, so no "
                "audit could pay a turn"
            )
        self._fresh_step_count = model.recipe.count_max_steps(len(self._pool))

    def check_longest_turn(self) -> int:
        """Return the steps of the next turns, which are as many if the gate has refused it.

        A turn that must repeat its examples overfits, so its refusal proves nothing.
        """
        step_count, results = self._chain.limits.max_step_count, []
        for _ in range(_MAX_LONGEST_TURN_COUNT):
            results.append(result := self._run_turn(step_count, is_probe=True))
            if result.outcome != "withdrawn":
                break
        else:
            raise CalibrationError(self._describe_failures(results, step_count))
        if result.reason and step_count <= self._fresh_step_count:
            return step_count
        return min(self._chain.limits.step_count, self._fresh_step_count)

    def check_gated_turns(self, step_count: int) -> None:
        """As in a network, repeated failures on one parent refresh the limits."""
        failures: list[TurnResult] = []
        while (result := self._run_turn(step_count)).reason:
            failures.append(result)
            if len(failures) == _MAX_TURN_COUNT:
                raise CalibrationError(self._describe_failures(failures, step_count))
        if len(failures) >= _MIN_REPORTED_FAILURE_COUNT:
            _logger.warning("Warning: %s.", self._describe_failures(failures, step_count))

    def check_steering(self) -> None:
        chain = self._chain
        specs = [item for item in chain.runner.manifest.tensors if item.role != TensorRole.FROZEN]
        measure_steering(
            chain.runner,
            self._secret_data,
            chain.model.recipe,
            chain.limits,
            Steering(version=chain.head_version - 1),
            chain.metric,
            chain.versions[-1],
            chain.head_version,
            self._generator,
            has_metric=False,
            max_metric_bytes=max(MAX_METRIC_BYTES, sum(item.byte_count for item in specs)),
            raises_errors=True,
        )

    def _run_turn(self, step_count: int, *, is_probe: bool = False) -> TurnResult:
        chain = self._chain
        trained = train_recipe_turn(
            chain.runner,
            chain.recipe,
            chain.versions[-1:],
            chain.head_version,
            self._secret_data,
            self._generator.permutation(self._pool)[: step_count * chain.recipe.batch_size],
            metric=chain.metric,
            seed=int(self._generator.integers(1 << 62)),
            step_count=step_count,
        )
        return chain.submit_child(trained, is_probe)

    def _describe_failures(self, results: list[TurnResult], step_count: int) -> str:
        counts = Counter(item.reason for item in results).most_common()
        causes = ", ".join(f"{count} as {reason}" for reason, count in counts)
        return (
            f"the self-check and the gate failed {len(results)} honest turns of {step_count} steps "
            f"in a row ({causes}); lower the learning rate, epoch_limit or step_count"
        )
