"""The limits of one network. Importing this module does not import torch."""

import math
from typing import Annotated, Any, Literal

import msgspec

from mirelay.tasks.recipe import RecipeSettings

# The confirmation reads as many other examples.
MAX_GATE_EXAMPLE_COUNT = 512
MAX_COSINE_LIMIT = 0.95  # An encoded replay exceeds it.

_Count = Annotated[int, msgspec.Meta(gt=0)]
_Positive = Annotated[float, msgspec.Meta(gt=0)]


class CalibrationError(ValueError):
    """A calibration is invalid, or the task, its data or its recipe cannot support one."""


class Interval(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    low: float
    high: float

    def __post_init__(self) -> None:
        if not self.low <= self.high:
            raise ValueError(f"interval has low={self.low} and high={self.high}")

    def clip_value(self, value: float) -> float:
        return min(max(value, self.low), self.high)


class HarmLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Limits on the rise in mean loss from parent to child."""

    overall: _Positive
    group: _Positive

    def scale_limits(self, factor: float) -> "HarmLimits":
        return HarmLimits(factor * self.overall, factor * self.group)


class Calibration(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Derived from warm-up turns by `calibrator.calibrate_gate`, and stored in the ledger."""

    format_version: Literal[2] = 2
    step_count: _Count
    """Optimizer steps of the operator's machine in one turn."""
    max_step_count: _Count
    """The longest turn that the weight limits allow for. The stock client stops there."""
    learning_rate: _Positive | None = None
    rate_factor: _Positive = 1.0
    """The recipe's `learning_rate` and the factor of its schedule, during the warm-up."""
    typical_norm: _Positive
    """The median Euclidean norm of the warm-up's deltas."""
    norm_range: Interval
    """Allowed Euclidean norms of a delta."""
    max_tensor_norms: dict[str, float]
    """Limits on the norm of a delta within one tensor, by tensor name."""
    scale_change_ranges: dict[str, Interval]
    """Allowed changes in the logarithmic scale of each weight matrix, by tensor name."""
    max_buffer_changes: dict[str, float]
    """Limits on `weight_checks.compute_buffer_changes`, by tensor name."""
    max_cosine: _Positive
    """The upper bound of the limit on the cosine between a delta and an earlier one."""
    refusal_limits: HarmLimits
    forfeit_limits: HarmLimits
    curvature_per_norm: float
    """The warm-up's lowest curvature of the loss along a trained delta, divided by its norm."""
    gradient_size: float = 0.0
    """The warm-up's. The limit against noise falls in proportion as the model converges."""
    reference_score: _Positive
    """The decrease in loss that has a score of 1."""
    gate_example_count: Annotated[int, msgspec.Meta(gt=0, le=MAX_GATE_EXAMPLE_COUNT)]
    """The largest sample of the gate."""
    score_example_count: Annotated[int, msgspec.Meta(gt=0, le=2 * MAX_GATE_EXAMPLE_COUNT)]


def encode_calibration(calibration: Calibration) -> str:
    return msgspec.json.encode(calibration, order="sorted").decode()


def decode_calibration(text: str) -> Calibration:
    try:
        fields = msgspec.json.decode(text, type=dict[str, Any])
        if fields.get("format_version") == 1:
            return _migrate_format_1(msgspec.convert(fields, _Format1))
        return msgspec.convert(fields, Calibration)
    except msgspec.DecodeError as error:
        raise CalibrationError(f"invalid calibration: {error}") from error


def compute_peak_rate_factor(recipe: RecipeSettings, version: int) -> float:
    return recipe.compute_rate_factor(recipe.warmup_step_count, version)


def adapt_calibration(
    calibration: Calibration, recipe: RecipeSettings, parent_version: int
) -> Calibration:
    """Return the limits for a child of `parent_version`, which follow the learning rate.

    They depend on no other turn, so no group of accounts can move them.
    """
    rate_factor = compute_peak_rate_factor(recipe, parent_version)
    ratio, max_cosine = rate_factor / calibration.rate_factor, calibration.max_cosine
    if recipe.learning_rate and calibration.learning_rate:
        ratio *= (recipe_ratio := recipe.learning_rate / calibration.learning_rate)
        # At a lower rate, consecutive honest turns follow more of the same gradient.
        max_cosine += (MAX_COSINE_LIMIT - max_cosine) * max(1 - math.sqrt(recipe_ratio), 0)
    # Honest deltas shrink more slowly than the rate does (journal/validation-rule.md).
    factor = max(ratio, math.sqrt(ratio))
    # Running statistics follow a skewed collection at any learning rate.
    harm_factor = max(factor, 1.0) if any(calibration.max_buffer_changes.values()) else factor
    norms = calibration.norm_range
    return msgspec.structs.replace(
        calibration,
        learning_rate=recipe.learning_rate,
        rate_factor=rate_factor,
        max_cosine=max_cosine,
        typical_norm=ratio * calibration.typical_norm,
        norm_range=Interval(ratio * norms.low, factor * norms.high),
        max_tensor_norms=_scale_values(calibration.max_tensor_norms, factor),
        refusal_limits=calibration.refusal_limits.scale_limits(harm_factor),
        curvature_per_norm=min(ratio, 1.0) * calibration.curvature_per_norm,
        forfeit_limits=calibration.forfeit_limits.scale_limits(max(factor, 1.0) ** 2),
    )


def _scale_values(values: dict[str, float], factor: float) -> dict[str, float]:
    return {name: factor * value for name, value in values.items()}


class _Format1(msgspec.Struct):
    step_count: _Count
    norm_range: Interval
    max_tensor_norms: dict[str, float]
    scale_change_ranges: dict[str, Interval]
    max_buffer_changes: dict[str, float]
    max_harm: _Positive
    max_group_harm: _Positive


def _migrate_format_1(old: _Format1) -> Calibration:
    """Widen limits that were measured on unskewed turns whose learning rate decayed to zero."""
    factor = 8
    refusal_limits = HarmLimits(old.max_harm, old.max_group_harm).scale_limits(factor)
    return Calibration(
        step_count=old.step_count,
        max_step_count=2 * old.step_count,
        typical_norm=old.norm_range.high,
        norm_range=Interval(old.norm_range.low / 100, factor * old.norm_range.high),
        max_tensor_norms=_scale_values(old.max_tensor_norms, factor),
        scale_change_ranges={
            name: Interval(factor * interval.low, factor * interval.high)
            for name, interval in old.scale_change_ranges.items()
        },
        max_buffer_changes=_scale_values(old.max_buffer_changes, 2),
        max_cosine=MAX_COSINE_LIMIT,  # Format 1 did not measure it.
        refusal_limits=refusal_limits,
        forfeit_limits=refusal_limits.scale_limits(4),
        curvature_per_norm=0.0,
        reference_score=old.max_harm / 3,
        gate_example_count=256,
        score_example_count=1024,
    )
