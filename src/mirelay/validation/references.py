"""Derives the public limits from honest turns on secret examples (journal/fixed-cost-gate.md)."""

import math
import statistics
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace

from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.public_checks import (
    Delta,
    compute_buffer_changes,
    compute_clip_factor,
    compute_confidence,
    interpolate_weights,
    measure_delta,
)
from mirelay.validation.public_limits import (
    DEFAULT_BITS_PER_PARAMETER,
    LONG_TURN_ERROR_FACTOR,
    MIN_SAMPLE_SIZE,
    GateLimits,
    compute_peak_rate_factor,
    decode_limits,
    encode_limits,
)
from mirelay.weights.manifest import Manifest, TensorRole
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentError, encode_turn

# Of the cap to the reference norm. The norms of long and of private turns vary more.
MAX_NORM_RATIO, _WIDE_NORM_RATIO = 1.0, 1.5

_CONFIDENCE_MARGIN, _PRECONDITIONED_CONFIDENCE_MARGIN = 12.0, 16.0
_TURN_COUNT = 3
_STEP_COUNT = 16  # Momentum has then nearly reached its steady state.
_HELD_OUT_EXAMPLE_COUNT = 256
_LONG_TURN_SAMPLE_SIZE = 128
_MAX_SPEED_RATIO = 4  # Of a contributor's machine to the operator's.
_MIN_NORM_RATIO = 1e-4  # A turn may have one step, on examples that the model already fits.


class _Reference(NamedTuple):
    delta: Delta
    harms: Losses
    confidence: float
    buffer_changes: dict[str, float]


def measure_limits(
    runner: ModelRunner,
    recipe: RecipeSettings,
    metric: Metric,
    head: Weights,
    version: int,
    secret_data: Dataset,
    generator: np.random.Generator,
    *,
    step_count: int,
    max_step_count: int | None = None,
    bits_per_parameter: float = DEFAULT_BITS_PER_PARAMETER,
    on_step: Callable[[], None] = lambda: None,
    includes_longest_turn: bool = False,
) -> GateLimits:
    """`step_count` is that of a turn on the operator's machine. `on_step` precedes each step.

    `includes_longest_turn` also admits the harm of the longest turn that repeats no example.
    """
    max_step_count = max_step_count or _MAX_SPEED_RATIO * step_count
    has_one_update = recipe.is_preconditioned and recipe.epsilon is None
    if has_one_update:
        reference_step_count = max(recipe.update_example_count // recipe.batch_size, 1)
    else:
        reference_step_count = min(max_step_count, _STEP_COUNT)
    output_layer = _find_output_layer(head.manifest, len(recipe.label_counts))

    def train_child(pool: Indices, count: int) -> Weights:
        indices = pool[: count * recipe.batch_size]
        seed = int(generator.integers(1 << 62))
        with start_recipe_session(
            runner, recipe, head, secret_data, indices, seed=seed, metric=metric
        ) as session:
            for _ in range(count):
                on_step()
                run_recipe_step(session, recipe, version)
            child = session.get_live_weights()
        _check_reference_norm(metric.compute_delta_norm(head, child))
        try:
            return encode_turn(head, "0" * 64, 1, child, bits_per_parameter)[1]
        except SegmentError as error:
            raise CalibrationError(f"a reference turn cannot be encoded: {error}") from error

    def measure_reference(count: int, limits: GateLimits | None = None) -> _Reference:
        order = generator.permutation(len(secret_data))
        held_out, pool = np.split(order, [_HELD_OUT_EXAMPLE_COUNT])
        delta = measure_delta(metric, head, child := train_child(pool, count))
        if limits:
            child = interpolate_weights(head, child, compute_clip_factor(limits, delta.norm))
        before, after = (
            runner.compute_losses(item, secret_data, held_out) for item in (head, child)
        )
        is_finite = np.isfinite(before) & np.isfinite(after)
        if not is_finite.any():
            raise CalibrationError("after a reference turn, the loss on secret_data is not finite")
        return _Reference(
            delta,
            after[is_finite] - before[is_finite],
            compute_confidence(output_layer, head, child) if output_layer else 0.0,
            compute_buffer_changes(head, child),
        )

    references = [measure_reference(reference_step_count) for _ in range(_TURN_COUNT)]
    halves = np.array_split(generator.permutation(len(secret_data)), 2)
    sibling_count = min(reference_step_count, math.ceil(len(halves[1]) / recipe.batch_size))
    siblings = (measure_delta(metric, head, train_child(item, sibling_count)) for item in halves)
    norm = statistics.fmean(item.delta.norm for item in references)
    harms = np.concatenate([item.harms for item in references])
    norm_ratio = MAX_NORM_RATIO if has_one_update else _WIDE_NORM_RATIO
    step_ratio = max(max_step_count / reference_step_count, 1)
    buffer_limits = _derive_buffer_limits(head, references, step_ratio)
    has_long_turns = not has_one_update or any(buffer_limits.values())
    limits = GateLimits(
        step_count=step_count,
        max_step_count=max_step_count,
        learning_rate=recipe.learning_rate,
        rate_factor=compute_peak_rate_factor(recipe, version),
        bits_per_parameter=bits_per_parameter,
        reference_norm=norm,
        min_norm=_MIN_NORM_RATIO * norm,
        # Without preconditioning, the cap must fit the longest turn.
        max_norm=norm_ratio * norm * (1 if recipe.is_preconditioned else math.sqrt(step_ratio)),
        euclidean_norm=statistics.fmean(
            float(np.linalg.norm(item.delta.values)) for item in references
        ),
        max_buffer_changes=buffer_limits,
        error_factor=LONG_TURN_ERROR_FACTOR if has_long_turns else 1,
        output_layer=output_layer,
        min_confidence=min(statistics.fmean(item.confidence for item in references), 0)
        - (_PRECONDITIONED_CONFIDENCE_MARGIN if recipe.is_preconditioned else _CONFIDENCE_MARGIN),
        slope_deviation=float(harms.std()),
        reference_harm=float(harms.mean()),
        sibling_cosines=_measure_cosines(metric, *siblings),
        sample_size=_LONG_TURN_SAMPLE_SIZE if has_long_turns else MIN_SAMPLE_SIZE,
    )
    fresh_step_count = (len(secret_data) - _HELD_OUT_EXAMPLE_COUNT) // recipe.batch_size
    longest_count = min(max_step_count, fresh_step_count)
    if includes_longest_turn and longest_count > reference_step_count:
        harm = float(measure_reference(longest_count, limits).harms.mean())
        limits = replace(limits, reference_harm=max(limits.reference_harm, harm))
    decode_limits(encode_limits(limits))  # It refuses NaN, infinity, and a norm of 0.
    return limits


def _find_output_layer(manifest: Manifest, class_count: int) -> str | None:
    """Return the name of the last trained matrix with a row for each class."""
    specs = reversed(manifest.get_specs(TensorRole.PARAMETER))
    return next(
        (item.name for item in specs if item.shape[1:] and item.shape[0] == class_count), None
    )


def _measure_cosines(metric: Metric, first: Delta, second: Delta) -> tuple[float, float]:
    vectors = torch.from_numpy(first.values), torch.from_numpy(second.values)
    product = (metric.compute_norm(torch.add(*vectors)) ** 2 - first.norm**2 - second.norm**2) / 2
    euclidean = float(torch.cosine_similarity(*vectors, dim=0, eps=1e-30))
    return euclidean, product / (first.norm * second.norm or 1)


def _check_reference_norm(norm: float) -> None:
    if not math.isfinite(norm):
        raise CalibrationError("a reference turn produced NaN or infinity; lower the learning rate")
    if norm == 0:
        raise CalibrationError(
            "a reference turn did not change the weights; either the learning rate is so high that "
            "the gradients have vanished, or so low that float32 rounds each step to zero"
        )


def _derive_buffer_limits(
    head: Weights, references: list[_Reference], step_ratio: float
) -> dict[str, float]:
    """Buffers share a limit by the last component of their name, which keeps the record short."""
    limits: dict[str, float] = {}
    for name, buffer in head.buffers.items():
        if change := max(item.buffer_changes[name] for item in references):
            growth = math.sqrt(step_ratio) if buffer.dtype.kind == "f" else step_ratio
            key = name.rpartition(".")[2]
            limits[key] = max(limits.get(key, 0), round(1.5 * growth * change + 1, 2))
    return limits
