"""Derives the public limits from honest turns on secret examples (journal/bounded-gate.md)."""

import math
import statistics
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.public_checks import (
    compute_buffer_changes,
    compute_confidence,
    measure_delta,
)
from mirelay.validation.public_limits import (
    DEFAULT_BITS_PER_PARAMETER,
    GateLimits,
    compute_peak_rate_factor,
    decode_limits,
    encode_limits,
    select_error_factor,
)
from mirelay.weights.manifest import Manifest, TensorRole
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentError, encode_turn

MAX_NORM_RATIO = 1.5

_CONFIDENCE_MARGIN, _PRECONDITIONED_CONFIDENCE_MARGIN = 12.0, 16.0
_TURN_COUNT = 2
_STEP_COUNT = 16  # Momentum has then nearly reached its steady state.
_HELD_OUT_EXAMPLE_COUNT = 128
_MAX_SPEED_RATIO = 4  # Of a contributor's machine to the operator's.
_MIN_NORM_RATIO = 1e-4  # A turn may have one step, on examples that the model already fits.


class _Reference(NamedTuple):
    norm: float
    euclidean_norm: float
    deviation: float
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
) -> GateLimits:
    """`step_count` is that of a turn on the operator's machine. `on_step` precedes each step."""
    max_step_count = max_step_count or _MAX_SPEED_RATIO * step_count
    if recipe.is_preconditioned:
        reference_step_count = max(recipe.update_example_count // recipe.batch_size, 1)
    else:
        reference_step_count = min(max_step_count, _STEP_COUNT)
    output_layer = find_output_layer(head.manifest, len(recipe.label_counts))

    def measure_reference() -> _Reference:
        held_out, pool = np.split(
            generator.permutation(len(secret_data)), [_HELD_OUT_EXAMPLE_COUNT]
        )
        indices = pool[: reference_step_count * recipe.batch_size]
        seed = int(generator.integers(1 << 62))
        with start_recipe_session(
            runner, recipe, head, secret_data, indices, seed=seed, metric=metric
        ) as session:
            for _ in range(reference_step_count):
                on_step()
                run_recipe_step(session, recipe, version)
            child = session.get_live_weights()
        _check_reference_norm(metric.compute_delta_norm(head, child))
        try:
            _, child = encode_turn(head, "0" * 64, 1, child, bits_per_parameter)
        except SegmentError as error:
            raise CalibrationError(f"a reference turn cannot be encoded: {error}") from error
        delta = measure_delta(metric, head, child)
        before, after = (
            runner.compute_losses(item, secret_data, held_out) for item in (head, child)
        )
        is_finite = np.isfinite(before) & np.isfinite(after)
        if not is_finite.any():
            raise CalibrationError("after a reference turn, the loss on secret_data is not finite")
        return _Reference(
            delta.norm,
            float(np.linalg.norm(delta.values)),
            float((after[is_finite] - before[is_finite]).std()),
            compute_confidence(output_layer, head, delta) if output_layer else 0.0,
            compute_buffer_changes(head, child),
        )

    references = [measure_reference() for _ in range(_TURN_COUNT)]
    norm = statistics.fmean(item.norm for item in references)
    step_ratio = max(max_step_count / reference_step_count, 1)
    buffer_limits = _derive_buffer_limits(head, references, step_ratio)
    limits = GateLimits(
        step_count=step_count,
        max_step_count=max_step_count,
        learning_rate=recipe.learning_rate,
        rate_factor=compute_peak_rate_factor(recipe, version),
        reference_norm=norm,
        min_norm=_MIN_NORM_RATIO * norm,
        # Steering compensates for a tight cap. A fixed rate needs one that fits the longest turn.
        max_norm=MAX_NORM_RATIO * norm * (1 if recipe.is_preconditioned else math.sqrt(step_ratio)),
        euclidean_norm=statistics.fmean(item.euclidean_norm for item in references),
        max_buffer_changes=buffer_limits,
        error_factor=select_error_factor(recipe.is_preconditioned, buffer_limits),
        output_layer=output_layer,
        min_confidence=min(statistics.fmean(item.confidence for item in references), 0)
        - (_PRECONDITIONED_CONFIDENCE_MARGIN if recipe.is_preconditioned else _CONFIDENCE_MARGIN),
        slope_deviation=statistics.fmean(item.deviation for item in references),
    )
    decode_limits(encode_limits(limits))  # It refuses NaN, infinity, and a norm of 0.
    return limits


def find_output_layer(manifest: Manifest, class_count: int) -> str | None:
    """Return the name of the last trained matrix with a row for each class."""
    specs = reversed(manifest.get_specs(TensorRole.PARAMETER))
    return next(
        (item.name for item in specs if item.shape[1:] and item.shape[0] == class_count), None
    )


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
