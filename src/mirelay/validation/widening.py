"""Combines two calibrations. Importing this module does not import torch."""

from msgspec.structs import replace

from mirelay.tasks.recipe import RecipeSettings
from mirelay.validation.calibration import Calibration, HarmLimits, Interval, adapt_calibration


def widen_calibration(
    current: Calibration, recipe: RecipeSettings, earlier: Calibration
) -> Calibration:
    """Return `current` with the wider of each pair of limits, at the learning rate of `current`.

    The step counts and the example counts remain. A second call with `earlier` changes nothing.
    """
    other = adapt_calibration(
        replace(earlier, rate_factor=earlier.rate_factor / current.rate_factor),
        replace(recipe, learning_rate=current.learning_rate),
        parent_version=0,
    )
    return replace(
        current,
        typical_norm=max(current.typical_norm, other.typical_norm),
        norm_range=_merge_intervals(current.norm_range, other.norm_range),
        max_tensor_norms=_merge_maxima(current.max_tensor_norms, other.max_tensor_norms),
        scale_change_ranges={
            name: _merge_intervals(interval, other.scale_change_ranges.get(name, interval))
            for name, interval in current.scale_change_ranges.items()
        },
        max_buffer_changes=_merge_maxima(current.max_buffer_changes, other.max_buffer_changes),
        max_cosine=max(current.max_cosine, other.max_cosine),
        refusal_limits=_merge_harm_limits(current.refusal_limits, other.refusal_limits),
        forfeit_limits=_merge_harm_limits(current.forfeit_limits, other.forfeit_limits),
        curvature_per_norm=min(current.curvature_per_norm, other.curvature_per_norm),
        gradient_size=max(current.gradient_size, other.gradient_size),
        reference_score=max(current.reference_score, other.reference_score),
    )


def _merge_intervals(first: Interval, second: Interval) -> Interval:
    return Interval(min(first.low, second.low), max(first.high, second.high))


def _merge_maxima(first: dict[str, float], second: dict[str, float]) -> dict[str, float]:
    """Three digits of each new limit keep a calibration within the size of one request."""
    return {name: max(value, float(f"{second.get(name, 0):.3g}")) for name, value in first.items()}


def _merge_harm_limits(first: HarmLimits, second: HarmLimits) -> HarmLimits:
    return HarmLimits(max(first.overall, second.overall), max(first.group, second.group))
