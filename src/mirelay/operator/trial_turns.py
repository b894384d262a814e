"""Runs honest turns on the exact weights, recipe and limits that a ledger entry would publish."""

import dataclasses
import math
from collections import Counter
from collections.abc import Callable

import numpy as np

from mirelay.contributor.work import count_required_steps, require_calibrated_steps
from mirelay.operator.initial_model import InitialModel
from mirelay.operator.offline_chain import OfflineChain, TurnResult
from mirelay.protocol.network import Parameters
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Indices
from mirelay.validation.calibration import (
    MAX_GATE_EXAMPLE_COUNT,
    CalibrationError,
    decode_calibration,
    encode_calibration,
)
from mirelay.validation.calibrator import TYPICAL_CONCENTRATION, compute_collection_size
from mirelay.validation.output_cache import select_secret_indices
from mirelay.validation.warmup import CollectionSampler, WarmupTrainer, count_timed_steps

_STEP_SHARES = (1, 1, 1, 0.25, 0.5, 0.1, 0.25, 0.5)  # Of a full turn, in one round.
_MAX_FAILURES_PER_ROUND = len(_STEP_SHARES) // 4
_MAX_ROUND_COUNT = 2  # The second runs only if the first exceeds that limit.
_MAX_FAILURE_COUNT = _MAX_ROUND_COUNT * _MAX_FAILURES_PER_ROUND + 1  # The trial ends with it.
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
    require_calibrated_steps(required_step_count, calibration.max_step_count)
    timed_step_count = count_timed_steps(turn_seconds, step_seconds)
    step_count = min(max(timed_step_count, calibration.step_count), calibration.max_step_count)
    chain = OfflineChain(runner, model, parameters, secret_data, seed=0, initial_version=version)
    sampler = CollectionSampler(training_data, generator)

    def compute_size(share: float) -> int:
        max_size = int(share * _MAX_EXAMPLE_SHARE * len(training_data))
        return compute_collection_size(recipe, math.ceil(share * step_count), max_size)

    def run_training_turn(planned_share: float, seed: int) -> TurnResult:
        # If the head accepts only short turns, contributors with large collections cannot pass it.
        size = compute_size(planned_share if chain.head_version > version else 1)
        indices = sampler.draw_collection(size, TYPICAL_CONCENTRATION)
        return _run_turn(chain, training_data, indices, step_count, seed)

    gate_indices = select_secret_indices(secret_data)[:MAX_GATE_EXAMPLE_COUNT]
    secret_size = compute_collection_size(recipe, step_count, len(secret_data) - len(gate_indices))

    def run_secret_turn(_: float, seed: int) -> TurnResult:
        """Train a child of `model.weights` on examples that the gate never reads."""
        indices = CollectionSampler(secret_data, generator).draw_collection(
            secret_size + len(gate_indices), TYPICAL_CONCENTRATION
        )
        indices = indices[~np.isin(indices, gate_indices)][:secret_size]
        return _run_turn(chain, secret_data, indices, step_count, seed, is_probe=True)

    # `training_data` can be too small for a full turn. As in the relay, one of those must pass.
    reasons, turn_count = Counter[str](), 0
    if secret_size > compute_size(1):
        reasons, turn_count = _count_failures(run_secret_turn, stops_at_success=True)
    warnings: tuple[str, ...] = ()
    if reasons.total() < _MAX_FAILURE_COUNT:
        reasons, turn_count = _count_failures(run_training_turn)
        if reasons.total() > turn_count / 4 and model.training and model.training.epoch_count > 1:
            # Version 0 may have memorized `training_data`, unlike contributors' examples.
            chain = OfflineChain(runner, model, parameters, secret_data, seed=0)
            reasons, turn_count = _count_failures(run_secret_turn)
            if secret_size < compute_size(1):
                warnings += (
                    f"turns on more than {secret_size} examples are untested, because version 0 "
                    "has overfitted training_data; add examples to training_data or secret_data",
                )
    if not reasons:
        return warnings
    causes = ", ".join(f"{count} as {reason}" for reason, count in reasons.most_common())
    message = (
        f"the gate would refuse {reasons.total()} of {turn_count} honest turns after "
        f"version {version} ({causes}); change the learning rate, lower epoch_limit, or calibrate "
        f"with a step count nearer to the {step_count} steps of a full turn"
    )
    if reasons.total() > turn_count / 4:
        raise CalibrationError(message)
    return (*warnings, message)


def _run_turn(
    chain: OfflineChain,
    dataset: Dataset,
    indices: Indices,
    step_count: int,
    seed: int,
    is_probe: bool = False,
) -> TurnResult:
    # These turns may share examples, unlike contributors' turns, and would count as copies.
    chain.cache.copy_detector = chain.cache.copy_detector.with_samples({})
    return chain.submit_child(chain.train_child(dataset, indices, step_count, seed), is_probe)


def _count_failures(
    run_turn: Callable[[float, int], TurnResult], stops_at_success: bool = False
) -> tuple[Counter[str], int]:
    """Return the failures by reason, and the turn count. `run_turn` gets a share and a seed."""
    reasons = Counter[str]()
    for turn_count, share in enumerate(_MAX_ROUND_COUNT * _STEP_SHARES, start=1):
        result = run_turn(share, turn_count)
        if result.reason and result.outcome != "inconclusive":
            reasons[result.reason] += 1
        elif stops_at_success:
            break
        if reasons.total() == _MAX_FAILURE_COUNT or (
            turn_count == len(_STEP_SHARES) and reasons.total() <= _MAX_FAILURES_PER_ROUND
        ):
            break
    return reasons, turn_count
