"""Decides whether a turn enters the lineage, and whether a refused turn forfeits its deposit.

journal/validation-rule.md and journal/reused-data.md have the measurements behind the constants.
"""

import dataclasses
from collections.abc import Iterable, Sequence

from mirelay.validation.calibration import MAX_GATE_EXAMPLE_COUNT, Calibration
from mirelay.validation.comparison import (
    Comparison,
    compare_outputs,
    compare_versions,
    compute_centered_slopes,
    compute_standard_error,
    compute_z_score,
)
from mirelay.validation.findings import NEAR_LIMIT_FACTOR, Finding, ReasonCode
from mirelay.validation.harm import find_harm, is_harm_suspected
from mirelay.validation.output_cache import HashedWeights, OutputCache
from mirelay.validation.weight_checks import check_weights, compute_delta_norm
from mirelay.weights.model_weights import average_weights

MEAN_VERSION_COUNT = 8  # Their mean stands in for the export.

_EXAMPLE_COUNTS = (128, 256, MAX_GATE_EXAMPLE_COUNT)
# The self-check has none, so that another processor's rounding cannot cause a forfeit.
_ROUNDING_TOLERANCE = 0.005
_ERROR_RATE = 1e-4  # Of the tests for harm. With plain SGD, many honest turns are near the limit.
_REFUSAL_STANDARD_ERRORS = 2.5
_MIN_Z_SCORE_SUM, _MIN_MEAN_SLOPE_Z_SCORE, _MAX_UPHILL_HARM_Z_SCORE = -6, -3, 3
# After a harmful version, or on an unusually good one, `find_export_harm` can refuse every turn.
_LIMIT_GROWTH_PER_REFUSAL = 0.5
_MAX_INCONCLUSIVE_COUNT = 11  # The stock client stops at its twelfth consecutive refusal.
_MAX_NOISE_CURVATURE_RATIO = 2  # To the least sensitive warm-up turn, scaled to the same norm.
_MIN_SLOPE_PER_CURVATURE = 0.5  # The lowest mean of a chain whose loss does not rise.
_NEGATIVE_SLOPE_LIMIT_SHARE = 0.3  # Of the limit on harm.
_MIDPOINT_NORM_RATIO = 2  # To `typical_norm`. The midpoint of a smaller delta is not evaluated.
_MAX_MIDPOINT_CURVATURE_RATIO = 0.5  # It is 0.25 for a quadratic loss of linear outputs.


def check_submission(
    cache: OutputCache, calibration: Calibration, parent: HashedWeights, child: HashedWeights
) -> Finding | None:
    """Return None to accept `child`. An exact finding rejects it, and any other refuses it."""
    if finding := check_weights(calibration, parent.weights, child.weights, _ROUNDING_TOLERANCE):
        return finding
    cache.record_version(parent)
    if finding := cache.copy_detector.find_copy(calibration, parent.weights, child.weights):
        cache.copy_detector.record_refusal(finding.value, finding.has_recent_source)
        return finding
    counts = _list_example_counts(calibration)
    delta_norm = compute_delta_norm(parent.weights, child.weights)
    comparisons = (compare_versions(cache, parent, child, range(count)) for count in counts)
    if finding := check_comparisons(calibration, delta_norm, comparisons):
        return finding
    if delta_norm > _MIDPOINT_NORM_RATIO * calibration.typical_norm:
        return _check_midpoint(cache, parent, child, range(counts[0]))
    return None


def find_export_harm(
    cache: OutputCache,
    calibration: Calibration,
    ancestor_hashes: Sequence[str],
    child_hash: str,
    inconclusive_count: int,
) -> Finding | None:
    """Return a finding if the delta is significantly uphill. Some honest ones are too.

    The parent is the last of `ancestor_hashes`, and `inconclusive_count` is the number of its
    children that were refused inconclusively (journal/bug-F601-uphill-refusals.md).
    """
    if inconclusive_count >= _MAX_INCONCLUSIVE_COUNT:
        return None
    offsets = range(calibration.gate_example_count)
    slope, mean_slope = map(
        compute_z_score, compute_centered_slopes(cache, ancestor_hashes, child_hash, offsets)
    )
    harm = 0.0
    if len(ancestor_hashes) > 1:  # Version 0 is a mean of checkpoints, which most children harm.
        harm = compute_z_score(
            compare_outputs(cache, ancestor_hashes[-1], child_hash, offsets).harms
        )
    factor = 1 + _LIMIT_GROWTH_PER_REFUSAL * inconclusive_count
    if slope < 0 and harm > factor * _MAX_UPHILL_HARM_Z_SCORE:  # Such as a small gradient ascent.
        return Finding(ReasonCode.NO_BENEFIT, slope, 0, is_inconclusive=True)
    for value, limit in (
        (slope + mean_slope - harm, factor * _MIN_Z_SCORE_SUM),
        (mean_slope, factor * _MIN_MEAN_SLOPE_Z_SCORE),  # Wrong labels can lower the parent's loss.
    ):
        if value < limit:
            return Finding(ReasonCode.NO_BENEFIT, value, limit, is_inconclusive=True)
    return None


def recheck_harm(
    cache: OutputCache, calibration: Calibration, parent: HashedWeights, child: HashedWeights
) -> Finding | None:
    """Repeat the gate's harm tests on its largest sample, for a challenge without evidence."""
    comparison = compare_versions(cache, parent, child, range(MAX_GATE_EXAMPLE_COUNT))
    return find_harm(comparison, calibration.refusal_limits, _ERROR_RATE)


def confirm_harm(
    cache: OutputCache, calibration: Calibration, parent: HashedWeights, child: HashedWeights
) -> Finding | None:
    """Return a finding if `child` must forfeit, from examples that the gate never reads.

    The sample is fixed, so repeating the call does not add to the false-positive rate.
    """
    limits = calibration.forfeit_limits
    offsets = range(MAX_GATE_EXAMPLE_COUNT, 2 * MAX_GATE_EXAMPLE_COUNT)
    screening = compare_versions(cache, parent, child, offsets[: _EXAMPLE_COUNTS[0]])
    if screening.is_finite and not is_harm_suspected(screening, limits):
        return None
    return find_harm(compare_versions(cache, parent, child, offsets), limits, _ERROR_RATE)


def check_comparisons(
    calibration: Calibration, delta_norm: float, comparisons: Iterable[Comparison]
) -> Finding | None:
    """Read growing samples while an estimate fails its limit. An undecided turn is accepted."""
    limits = calibration.refusal_limits
    for comparison in comparisons:
        if finding := find_harm(comparison, limits, _ERROR_RATE):
            excess = find_harm(comparison, limits.scale_limits(NEAR_LIMIT_FACTOR), _ERROR_RATE)
            return dataclasses.replace(finding, is_near_limit=excess is None)
        slope, error = float(comparison.slopes.mean()), compute_standard_error(comparison.slopes)
        min_slope = _compute_min_slope(calibration, delta_norm, comparison)
        if max(slope, -comparison.harms.mean()) > min_slope:
            if not is_harm_suspected(comparison, limits):
                break
        elif slope + _REFUSAL_STANDARD_ERRORS * error <= min_slope:
            threshold = _compute_noise_threshold(calibration, delta_norm, comparison)
            is_noise = NEAR_LIMIT_FACTOR * max(comparison.curvature, 0) < threshold
            is_steep = slope + _REFUSAL_STANDARD_ERRORS * error < -limits.overall
            is_near_limit = not (is_noise or is_steep)
            return Finding(ReasonCode.NO_BENEFIT, slope, min_slope, is_near_limit=is_near_limit)
    return None


def compute_calibrated_curvature(
    calibration: Calibration, delta_norm: float, comparison: Comparison
) -> float:
    """Return the warm-up's lowest curvature at `delta_norm`, scaled to the parent's gradient."""
    curvature = calibration.curvature_per_norm * delta_norm
    if comparison.gradient_size < calibration.gradient_size:
        curvature *= comparison.gradient_size / calibration.gradient_size
    return curvature


def _list_example_counts(calibration: Calibration) -> list[int]:
    return sorted({min(count, calibration.gate_example_count) for count in _EXAMPLE_COUNTS})


def _check_midpoint(
    cache: OutputCache, parent: HashedWeights, child: HashedWeights, offsets: range
) -> Finding | None:
    """Refuse a delta whose first half raises the loss and changes the outputs nonlinearly.

    Such a `child` can have a low loss, and still damage the export, which is a mean of versions.
    """
    weights = average_weights([parent.weights, child.weights])
    midpoint = HashedWeights(weights.compute_hash(), weights)
    half, full = (compare_versions(cache, parent, item, offsets) for item in (midpoint, child))
    if not half.is_finite:
        return Finding(ReasonCode.NON_FINITE_LOSS)
    limit = _MAX_MIDPOINT_CURVATURE_RATIO * full.curvature
    if half.harms.mean() > 0 and half.curvature > limit:
        return Finding(ReasonCode.NONLINEAR_DELTA, half.curvature, limit)
    return None


def _compute_noise_threshold(
    calibration: Calibration, delta_norm: float, comparison: Comparison
) -> float:
    """Below `typical_norm`, the curvature of a trained delta can fall with its squared norm."""
    curvature = compute_calibrated_curvature(calibration, delta_norm, comparison)
    return _MAX_NOISE_CURVATURE_RATIO * curvature * min(delta_norm / calibration.typical_norm, 1)


def _compute_min_slope(
    calibration: Calibration, delta_norm: float, comparison: Comparison
) -> float:
    """A delta that moves the outputs as little as noise does needs a slope that suits its norm.

    Any other delta up to `typical_norm` may have a slightly negative slope, as some honest turns
    do. Earlier turns can only lower the limit, by reducing the parent's gradient.
    """
    curvature = compute_calibrated_curvature(calibration, delta_norm, comparison)
    threshold = _compute_noise_threshold(calibration, delta_norm, comparison)
    if threshold > max(comparison.curvature, 0):
        return _MIN_SLOPE_PER_CURVATURE * curvature * (1 - comparison.curvature / threshold)
    if delta_norm > calibration.typical_norm:
        return 0.0
    return -_NEGATIVE_SLOPE_LIMIT_SHARE * calibration.refusal_limits.overall
