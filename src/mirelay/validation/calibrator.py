"""Trains version 0, derives the limits, and reports whether honest turns would pass them."""

import math
import time
from bisect import bisect_left
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from mirelay.tasks.backend_selection import select_evaluation_backend, select_training_backend
from mirelay.tasks.example_ids import count_shared_examples
from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset
from mirelay.tasks.text.dataset import TextDataset
from mirelay.validation import weight_checks
from mirelay.validation.calibration import (
    MAX_GATE_EXAMPLE_COUNT,
    Calibration,
    CalibrationError,
    compute_peak_rate_factor,
)
from mirelay.validation.comparison import compare_versions
from mirelay.validation.gate import check_comparisons
from mirelay.validation.limits import (
    MeasuredTurn,
    compute_effect_size,
    derive_output_limits,
    derive_weight_limits,
)
from mirelay.validation.output_cache import MIN_SECRET_EXAMPLE_COUNT, HashedWeights, OutputCache
from mirelay.validation.score import measure_benefit
from mirelay.validation.warmup import CollectionSampler, WarmupTrainer
from mirelay.weights.model_weights import Weights, average_weights

MIN_TRAINING_EXAMPLE_COUNT = 256
TYPICAL_CONCENTRATION = 0.3

_SMALL_COLLECTION_SIZE = 100
_LARGE_COLLECTION_SIZE = 3000
_MAX_SPEED_RATIO = 4  # Of a contributor's machine to the operator's.
_AVERAGED_VERSION_COUNT = 4
_MIN_GATE_EXAMPLE_COUNT = 64
_MIN_SCORE_EXAMPLE_COUNT = 256
_MIN_STANDARD_ERRORS = 1.5
_GATE_INTERVAL_SHARE = 0.3
_SCORE_TURN_SHARE = 0.1
_SCORE_STANDARD_ERRORS = 10  # Of a warm-up turn's slope. More examples would only cost time.


class _TurnPlan(NamedTuple):
    step_share: float
    """Of `step_count`. The collection has the fewest examples that the epoch limit allows."""
    concentration: float
    """Zero selects a single group."""
    is_probe: bool = False
    """A probe starts from the mean of recent versions, where a turn does the most harm. It does
    not enter the lineage."""
    has_epoch_limit: bool = True
    """False stands in for a larger collection than the operator's data contains."""


# The first turns from random weights are unlike all later ones, so they are not measured.
_UNMEASURED_PLANS = [_TurnPlan(0.5, 100)] * 4
_TYPICAL_PLANS = [
    *(_TurnPlan(share, TYPICAL_CONCENTRATION) for share in (0.25, 1, 0.1, 0.5, 0.25, 1, 0.1, 0.5)),
    _TurnPlan(1, 0.1, is_probe=True),
    _TurnPlan(2, TYPICAL_CONCENTRATION, is_probe=True),
]
_SINGLE_GROUP_PLANS = [
    _TurnPlan(0.5, 0, is_probe=True),
    _TurnPlan(2, 0, is_probe=True, has_epoch_limit=False),
]


class CalibrationResult(NamedTuple):
    weights: Weights
    calibration: Calibration
    warnings: tuple[str, ...]


def calibrate_gate(
    runner: ModelRunner,
    recipe: RecipeSettings,
    *,
    training_data: Dataset,
    secret_data: Dataset,
    turn_seconds: float,
    bits_per_parameter: float,
    seed: int,
    pipeline_depth: int = 4,
    step_count: int | None = None,
    initial_weights: Weights | None = None,
    initial_version: int = 0,
    on_progress: Callable[[float], None] | None = None,
) -> CalibrationResult:
    """Train for about ten turns, and return the weights with the limits for later turns.

    Without `step_count`, a turn has as many steps as this machine runs in `turn_seconds`. With it
    and infinite `turn_seconds`, the result does not depend on timing, and `runner` keeps its
    backends. `on_progress` receives the finished share of turns.
    """
    check_datasets(training_data, secret_data)
    generator = np.random.default_rng(seed)
    trainer = WarmupTrainer(
        runner,
        recipe,
        training_data,
        version=initial_version,
        bits_per_parameter=bits_per_parameter,
        random_generator=generator,
    )
    sampler = CollectionSampler(training_data, generator)
    cache = OutputCache(runner, secret_data, seed=0)
    versions = [initial_weights or runner.create_initial_weights(seed)]
    timed_step_count, is_timed = 0, step_count is None or math.isfinite(turn_seconds)
    if is_timed:
        select_training_backend(runner, versions[0], training_data)
        select_evaluation_backend(runner, versions[0], secret_data)
        timed_step_count = trainer.measure_step_count(versions[0], turn_seconds)
    step_count = step_count or timed_step_count
    plans = [*_UNMEASURED_PLANS, *_TYPICAL_PLANS, *_SINGLE_GROUP_PLANS]
    turns: list[MeasuredTurn] = []
    lineage_hashes: list[str] = []
    for index, plan in enumerate(plans):
        turn_step_count = math.ceil(plan.step_share * step_count)
        size = compute_collection_size(recipe, turn_step_count, len(training_data))
        indices = sampler.draw_collection(size, plan.concentration)
        if plan.has_epoch_limit:
            turn_step_count = min(turn_step_count, recipe.count_max_steps(len(indices)))
        if plan.is_probe:
            parents = [average_weights(versions[-_AVERAGED_VERSION_COUNT:])]
        else:
            parents = versions[-math.ceil(plan.step_share * pipeline_depth) :]
        child = trainer.train_turn(parents, indices, turn_step_count)
        if index >= len(_UNMEASURED_PLANS):
            turns.append(_measure_turn(cache, lineage_hashes, parents[-1], child, turn_step_count))
        if not plan.is_probe:
            versions = [*versions, child][-max(pipeline_depth, _AVERAGED_VERSION_COUNT) :]
        if on_progress is not None:
            on_progress((index + 1) / len(plans))
    typical_turns, extreme_turns = turns[: len(_TYPICAL_PLANS)], turns[len(_TYPICAL_PLANS) :]
    _check_benefit(typical_turns, initial_version)
    effect_size = compute_effect_size(typical_turns)
    max_step_count = max(
        _MAX_SPEED_RATIO * step_count,
        min(_MAX_SPEED_RATIO * timed_step_count, recipe.count_max_steps(_LARGE_COLLECTION_SIZE)),
    )
    weight_limits = derive_weight_limits(turns[:-1], versions[-1], max_step_count)
    if is_timed:
        norm = weight_limits["typical_norm"]
        select_evaluation_backend(runner, versions[-1], secret_data, delta_norm=norm)
    example_count = turn_seconds * _measure_forward_rate(cache, versions[-1])
    calibration = Calibration(
        step_count=step_count,
        max_step_count=max_step_count,
        learning_rate=recipe.learning_rate,
        rate_factor=compute_peak_rate_factor(recipe, initial_version),
        gate_example_count=_round_example_count(
            _GATE_INTERVAL_SHARE * example_count / pipeline_depth,
            _MIN_GATE_EXAMPLE_COUNT,
            MAX_GATE_EXAMPLE_COUNT,
        ),
        score_example_count=_round_example_count(
            min(_SCORE_TURN_SHARE * example_count, (_SCORE_STANDARD_ERRORS / effect_size) ** 2),
            _MIN_SCORE_EXAMPLE_COUNT,
            MIN_SECRET_EXAMPLE_COUNT,
        ),
        **weight_limits,
        **derive_output_limits(typical_turns, extreme_turns),
    )
    warnings = _rehearse_turns(calibration, typical_turns, extreme_turns[:-1])
    return CalibrationResult(versions[-1], calibration, warnings)


def compute_collection_size(recipe: RecipeSettings, step_count: int, max_size: int) -> int:
    """Return the size of the smallest collection on which a turn has `step_count` steps."""
    size = bisect_left(range(max_size), step_count, key=recipe.count_max_steps)
    return max(size, _SMALL_COLLECTION_SIZE)


def check_datasets(training_data: Dataset, secret_data: Dataset) -> None:
    for name, dataset, min_count in (
        ("secret_data", secret_data, MIN_SECRET_EXAMPLE_COUNT),
        ("training_data", training_data, MIN_TRAINING_EXAMPLE_COUNT),
    ):
        if len(dataset) < min_count:
            raise CalibrationError(
                f"{name} has {len(dataset)} examples, expected at least {min_count}"
            )
    if isinstance(secret_data, TextDataset):
        return  # Boilerplate is equal by chance. `require_disjoint_datasets` limits the overlap.
    if count := count_shared_examples(training_data, secret_data):
        raise CalibrationError(f"secret_data and training_data share {count} examples")


def _measure_turn(
    cache: OutputCache, lineage_hashes: list[str], parent: Weights, child: Weights, step_count: int
) -> MeasuredTurn:
    """Append the hash of `parent` to `lineage_hashes`, and measure `child`."""
    tensor_norms = weight_checks.compute_tensor_norms(parent, child)
    if not any(tensor_norms.values()):
        raise CalibrationError(
            "a warm-up turn did not change the weights; either the learning rate is so high that "
            "the gradients have vanished, or so low that float32 rounds each step to zero"
        )
    before, after = (HashedWeights(weights.compute_hash(), weights) for weights in (parent, child))
    offsets = range(MAX_GATE_EXAMPLE_COUNT)
    comparison = compare_versions(cache, before, after, offsets)
    outputs = cache.get_outputs(before.weights_hash, offsets)
    if not (comparison.is_finite and all(item.is_finite.all() for item in outputs)):
        raise CalibrationError("the loss is not finite on some examples of secret_data")
    cache.record_version(before)
    if before.weights_hash not in lineage_hashes:
        lineage_hashes.append(before.weights_hash)
    return MeasuredTurn(
        step_count=step_count,
        tensor_norms=tensor_norms,
        scale_changes=weight_checks.compute_scale_changes(parent, child),
        buffer_changes=weight_checks.compute_buffer_changes(parent, child),
        cosine=cache.copy_detector.compute_max_cosine(child, parent),
        comparison=comparison,
        benefit=measure_benefit(cache, [*lineage_hashes, after.weights_hash], len(offsets)),
    )


def _measure_forward_rate(cache: OutputCache, weights: Weights) -> float:
    """Return examples per second, from the fastest of three measurements."""
    rates = []
    for index in range(3):
        start_time, start_count = time.perf_counter(), cache.forward_count
        cache.compute_outputs(HashedWeights(f"timing-{index}", weights), range(1))
        rates.append((cache.forward_count - start_count) / (time.perf_counter() - start_time))
    return max(rates)


def _round_example_count(count: float, min_count: int, max_count: int) -> int:
    multiple = _MIN_GATE_EXAMPLE_COUNT
    return int(min(max(count, min_count), max_count)) // multiple * multiple


def _check_benefit(turns: Sequence[MeasuredTurn], initial_version: int) -> None:
    """Turns improve a later version more slowly, so only the best must be measurable there."""
    effect_size = compute_effect_size(turns)
    if initial_version > 0:
        effect_size = max(compute_effect_size([turn]) for turn in turns)
    significance = effect_size * math.sqrt(MAX_GATE_EXAMPLE_COUNT)
    if significance < _MIN_STANDARD_ERRORS or not any(turn.benefit for turn in turns):
        raise CalibrationError(
            "the task cannot be judged: most warm-up turns have no measurable benefit on "
            "secret_data; lengthen the turns, raise the learning rate, or check that training_data "
            "and secret_data have the same distribution and labels"
        )


def _rehearse_turns(
    calibration: Calibration, turns: Sequence[MeasuredTurn], extreme_turns: Sequence[MeasuredTurn]
) -> tuple[str, ...]:
    """Return warnings for the operator, or raise if the gate would refuse many honest turns."""

    def count_refusals(items: Sequence[MeasuredTurn], plans: Sequence[_TurnPlan]) -> int:
        count = 0
        for turn, plan in zip(items, plans, strict=True):
            # At the mean of versions, a delta lacks the slope that it has at a head.
            norm = 0.0 if plan.is_probe else turn.norm
            count += check_comparisons(calibration, norm, [turn.comparison]) is not None
        return count

    warnings = []
    if count := count_refusals(turns, _TYPICAL_PLANS):
        message = (
            f"the gate would refuse {count} of {len(turns)} honest warm-up turns; lower the "
            "learning rate or epoch_limit, or correct the training loss for skewed collections"
        )
        if count > len(turns) / 4:
            raise CalibrationError(message)
        warnings.append(message)
    if count_refusals(extreme_turns, _SINGLE_GROUP_PLANS[: len(extreme_turns)]):
        warnings.append(
            "the gate would refuse a collection from a single class or source; "
            "ask contributors for mixed collections"
        )
    if (count := sum(not turn.benefit for turn in turns)) > len(turns) / 3:
        warnings.append(
            f"{count} of {len(turns)} honest warm-up turns would be accepted but unpaid, because "
            "they add little to the model; lengthen the turns, or add training_data"
        )
    return tuple(warnings)
