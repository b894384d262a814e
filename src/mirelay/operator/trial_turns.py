"""Runs honest turns on the exact weights, recipe and limits that a ledger entry would publish."""

import dataclasses
import math
from collections import Counter

import numpy as np

from mirelay.contributor.work import (
    REQUIRED_STEP_MARGIN,
    count_required_steps,
    require_calibrated_steps,
)
from mirelay.operator.initial_model import InitialModel
from mirelay.operator.offline_chain import OfflineChain
from mirelay.protocol.network import Parameters
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset
from mirelay.validation.calibration import CalibrationError, decode_calibration, encode_calibration
from mirelay.validation.calibrator import TYPICAL_CONCENTRATION, compute_collection_size
from mirelay.validation.warmup import CollectionSampler, WarmupTrainer, count_timed_steps

_STEP_SHARES = (1, 1, 1, 0.25, 0.5, 0.1, 0.25, 0.5)  # Of a full turn, in one round.
_MAX_FAILURES_PER_ROUND = len(_STEP_SHARES) // 4
_MAX_ROUND_COUNT = 2  # The second runs only if the first exceeds that limit.
# Of a full turn. Consecutive turns on the same examples overfit, which contributors' do not.
_MAX_EXAMPLE_SHARE = 0.25


def run_trial_turns(
    runner: ModelRunner,
    model: InitialModel,
    parameters: Parameters,
    *,
    training_data: Dataset,
    secret_data: Dataset,
    version: int = 0,
) -> tuple[str, ...]:
    """Return warnings, or raise if the self-check and the gate fail over a quarter of the turns.

    `version` is the number of `model.weights`. An accepted turn is the parent of the next one.
    """
    calibration, recipe = decode_calibration(encode_calibration(model.calibration)), model.recipe
    model, generator = dataclasses.replace(model, calibration=calibration), np.random.default_rng(1)
    # A contributor trains for the whole turn, even if the calibration's `step_count` is lower.
    turn_seconds = parameters.turn_duration_ms / 1000
    step_seconds = WarmupTrainer(
        runner,
        recipe,
        training_data,
        version=version,
        bits_per_parameter=parameters.bits_per_parameter,
        random_generator=generator,
    ).measure_step_seconds(model.weights, turn_seconds)
    required_step_count = count_required_steps(runner.task, recipe.batch_size)
    _check_required_steps(required_step_count, 1000 * step_seconds, parameters)
    require_calibrated_steps(required_step_count, calibration.max_step_count)
    timed_step_count = count_timed_steps(turn_seconds, step_seconds)
    step_count = min(max(timed_step_count, calibration.step_count), calibration.max_step_count)
    chain = OfflineChain(runner, model, parameters, secret_data, seed=0, initial_version=version)
    sampler, reasons = CollectionSampler(training_data, generator), Counter[str]()
    for turn_count, planned_share in enumerate(_MAX_ROUND_COUNT * _STEP_SHARES, start=1):
        # If the head accepts only short turns, contributors with large collections cannot pass it.
        share = planned_share if chain.head_version > version else 1
        max_size = int(share * _MAX_EXAMPLE_SHARE * len(training_data))
        size = compute_collection_size(recipe, math.ceil(share * step_count), max_size)
        indices = sampler.draw_collection(size, TYPICAL_CONCENTRATION)
        # These turns may share examples, unlike contributors' turns, and would count as copies.
        chain.cache.copy_detector = chain.cache.copy_detector.with_samples({})
        child = chain.train_child(training_data, indices, step_count, seed=turn_count)
        result = chain.submit_child(child)
        if result.reason and result.outcome != "inconclusive":
            reasons[result.reason] += 1
        if reasons.total() > _MAX_ROUND_COUNT * _MAX_FAILURES_PER_ROUND or (
            turn_count == len(_STEP_SHARES) and reasons.total() <= _MAX_FAILURES_PER_ROUND
        ):
            break
    if not reasons:
        return ()
    causes = ", ".join(f"{count} as {reason}" for reason, count in reasons.most_common())
    message = (
        f"the gate would refuse {reasons.total()} of {turn_count} honest turns after "
        f"version {version} ({causes}); change the learning rate, lower epoch_limit, or calibrate "
        f"with a step count nearer to the {step_count} steps of a full turn"
    )
    if reasons.total() > turn_count / 4:
        raise CalibrationError(message)
    return (message,)


def _check_required_steps(step_count: int, step_ms: float, parameters: Parameters) -> None:
    """A contributor takes no turn unless these steps fit the deadline of an empty pipeline."""
    required_ms = REQUIRED_STEP_MARGIN * step_count * step_ms
    if step_count > 1 and required_ms > (
        deadline_ms := parameters.interval_ms + parameters.slack_ms
    ):
        raise CalibrationError(
            f"the task's min_example_count needs {step_count} steps, for which a machine like this "
            f"one reserves {required_ms:.0f} ms, but a turn may have only {deadline_ms} ms; raise "
            "turn_seconds or turn_timeout_ms, or use a smaller model"
        )
