"""The gate's public limits. Importing this module does not import torch."""

import math
from typing import Annotated, Any, Literal

import msgspec

from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.validation.calibration import CalibrationError

DEFAULT_BITS_PER_PARAMETER = 2.25
LONG_TURN_ERROR_FACTOR = 1.5
MIN_SAMPLE_SIZE = 32

_COPY_TANGENT_RATIO = 2.5

_Count = Annotated[int, msgspec.Meta(gt=0)]
_Positive = Annotated[float, msgspec.Meta(gt=0)]


class GateLimits(msgspec.Struct, frozen=True, kw_only=True):
    """Derived from reference turns by `references.measure_limits`, and stored in the ledger."""

    format_version: Literal[3, 4] = 4
    step_count: _Count
    """Steps of the operator's machine in one turn."""
    max_step_count: _Count
    """The stock client stops there."""
    learning_rate: _Positive | None = None
    rate_factor: _Positive = 1.0
    """The recipe's `learning_rate` and the factor of its schedule, for which the limits hold."""
    bits_per_parameter: _Positive = DEFAULT_BITS_PER_PARAMETER
    """Of the reference turns. The codec's error can double the norm of a delta in the metric."""
    reference_norm: _Positive
    min_norm: float
    max_norm: _Positive
    """These three norms are in the turn's metric."""
    euclidean_norm: _Positive
    """Of the reference delta. It selects the precision of the validators' forward passes."""
    max_buffer_changes: dict[str, float]
    """By the name of a buffer, or by its last component. Any other buffer must not change."""
    error_factor: _Positive = 1.0
    """Only `has_long_turns` reads it."""
    output_layer: str | None = None
    """The name of a classifier's last weight matrix."""
    min_confidence: float = 0.0
    slope_deviation: float = 0.0
    """Of the change in one example's loss by the reference delta. It is 0 in formats 1 and 2."""
    reference_harm: float = 0.0
    """The rise of the mean loss by the reference delta."""
    sibling_cosines: tuple[float, float] = (0.0, 0.0)
    """Of two reference deltas without a common example: Euclidean, and in the metric."""
    sample_size: _Count = 64
    """The number of secret examples that a gate evaluates."""

    @property
    def has_reference(self) -> bool:
        return self.slope_deviation > 0

    @property
    def has_long_turns(self) -> bool:
        """Whether the reference turns have many updates, or the model has running statistics."""
        return self.error_factor > 1

    @property
    def min_copy_cosines(self) -> tuple[float, float]:
        """Honest children of one parent share its gradient, so no smaller cosine shows a copy."""
        angles = (math.acos(min(max(item, 0), 1)) for item in self.sibling_cosines)
        first, second = (
            math.cos(math.atan(math.tan(item) / _COPY_TANGENT_RATIO)) for item in angles
        )
        return first, second

    def get_buffer_limit(self, name: str) -> float:
        limits = self.max_buffer_changes
        return limits.get(name, limits.get(name.rpartition(".")[2], 0.0))

    def compute_slope_error(self, norm: float, example_count: int) -> float:
        """Return the standard error of the mean slope of a trained delta with that `norm`."""
        return self.slope_deviation * norm / self.reference_norm / math.sqrt(example_count)


def compute_peak_rate_factor(recipe: RecipeSettings, version: int) -> float:
    return recipe.compute_rate_factor(recipe.warmup_step_count, version)


def adapt_limits(limits: GateLimits, recipe: RecipeSettings, parent_version: int) -> GateLimits:
    """Scale `limits` to the learning rate of a child of `parent_version`."""
    rate_factor = compute_peak_rate_factor(recipe, parent_version)
    ratio = rate_factor / limits.rate_factor
    if recipe.learning_rate and limits.learning_rate:
        ratio *= recipe.learning_rate / limits.learning_rate
    return msgspec.structs.replace(
        limits,
        learning_rate=recipe.learning_rate,
        rate_factor=rate_factor,
        reference_norm=ratio * limits.reference_norm,
        min_norm=ratio * limits.min_norm,
        # The delta of a long turn shrinks more slowly than the rate (journal/validation-rule.md).
        max_norm=max(ratio, math.sqrt(ratio)) * limits.max_norm,
        euclidean_norm=ratio * limits.euclidean_norm,
        slope_deviation=ratio * limits.slope_deviation,
        reference_harm=ratio * limits.reference_harm,
    )


def encode_limits(limits: GateLimits) -> str:
    return msgspec.json.encode(limits, order="sorted").decode()


def decode_limits(text: str) -> GateLimits:
    try:
        fields = msgspec.json.decode(text, type=dict[str, Any])
        if fields.get("format_version") in (1, 2):
            return _convert_calibration(msgspec.convert(fields, _Calibration))
        return msgspec.convert(fields, GateLimits)
    except msgspec.DecodeError as error:
        raise CalibrationError(f"invalid limits: {error}") from error


class _NormRange(msgspec.Struct):
    low: float
    high: _Positive


class _Calibration(msgspec.Struct):
    """The fields of formats 1 and 2 that still apply. Format 1 lacks those with a default."""

    format_version: int
    step_count: _Count
    norm_range: _NormRange
    max_buffer_changes: dict[str, float]
    max_step_count: _Count | None = None
    typical_norm: _Positive | None = None
    learning_rate: _Positive | None = None
    rate_factor: _Positive = 1.0


def _convert_calibration(old: _Calibration) -> GateLimits:
    """No limit is tighter than in a released client's self-check, which widens format 1."""
    is_format_1 = old.format_version == 1
    return GateLimits(
        step_count=old.step_count,
        max_step_count=old.max_step_count or 2 * old.step_count,
        learning_rate=old.learning_rate,
        rate_factor=old.rate_factor,
        reference_norm=old.typical_norm or old.norm_range.high,
        euclidean_norm=old.typical_norm or old.norm_range.high,
        error_factor=LONG_TURN_ERROR_FACTOR,
        min_norm=old.norm_range.low / (100 if is_format_1 else 1),
        max_norm=old.norm_range.high * (8 if is_format_1 else 1),
        max_buffer_changes={
            name: limit * (2 if is_format_1 else 1)
            for name, limit in old.max_buffer_changes.items()
        },
    )
