"""Decides whether a turn enters the lineage, and whether a refused turn forfeits its deposit.

journal/validation-rule.md and journal/reused-data.md have the measurements behind the constants.
"""

from collections.abc import Iterable

from mirelay.validation.calibration import MAX_GATE_EXAMPLE_COUNT, Calibration
from mirelay.validation.comparison import Comparison, compare_versions, compute_standard_error
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.harm import find_harm, is_harm_suspected
from mirelay.validation.output_cache import HashedWeights, OutputCache
from mirelay.validation.weight_checks import check_weights, compute_delta_norm

_EXAMPLE_COUNTS = (128, 256, MAX_GATE_EXAMPLE_COUNT)
# The self-check has none, so that another processor's rounding cannot cause a forfeit.
_ROUNDING_TOLERANCE = 0.005
_ERROR_RATE = 1e-4  # Of the tests for harm. With plain SGD, many honest turns are near the limit.
_REFUSAL_STANDARD_ERRORS = 2.5
_MAX_NOISE_CURVATURE_RATIO = 2  # To the least sensitive warm-up turn, scaled to the same norm.
_MIN_SLOPE_PER_CURVATURE = 0.25  # A chain whose loss does not rise has a mean of at least 0.5.
_NEGATIVE_SLOPE_LIMIT_SHARE = 0.3  # Of the limit on harm.


def check_submission(
    cache: OutputCache, calibration: Calibration, parent: HashedWeights, child: HashedWeights
) -> Finding | None:
    """Return None to accept `child`. An exact finding rejects it, and any other refuses it."""
    if finding := check_weights(calibration, parent.weights, child.weights, _ROUNDING_TOLERANCE):
        return finding
    cache.record_version(parent)
    if finding := cache.copy_detector.find_copy(calibration, parent.weights, child.weights):
        cache.copy_detector.record_cosine(child.weights)
        return finding
    counts = sorted({min(count, calibration.gate_example_count) for count in _EXAMPLE_COUNTS})
    return check_comparisons(
        calibration,
        compute_delta_norm(parent.weights, child.weights),
        (compare_versions(cache, parent, child, range(count)) for count in counts),
    )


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
            return finding
        slope, error = float(comparison.slopes.mean()), compute_standard_error(comparison.slopes)
        min_slope = _compute_min_slope(calibration, delta_norm, comparison)
        if max(slope, -comparison.harms.mean()) > min_slope:
            if not is_harm_suspected(comparison, limits):
                break
        elif slope + _REFUSAL_STANDARD_ERRORS * error <= min_slope:
            return Finding(ReasonCode.NO_BENEFIT, slope, min_slope)
    return None


def _compute_min_slope(
    calibration: Calibration, delta_norm: float, comparison: Comparison
) -> float:
    """A delta that moves the outputs as little as noise does needs a slope that suits its norm.

    Any other delta may have a slightly negative slope, as some honest turns do. Earlier turns can
    only lower the limit, by reducing the parent's gradient.
    """
    curvature = calibration.curvature_per_norm * delta_norm
    if comparison.gradient_size < calibration.gradient_size:
        curvature *= comparison.gradient_size / calibration.gradient_size
    if (missing_curvature := _MAX_NOISE_CURVATURE_RATIO * curvature - comparison.curvature) > 0:
        return _MIN_SLOPE_PER_CURVATURE * missing_curvature
    return -_NEGATIVE_SLOPE_LIMIT_SHARE * calibration.refusal_limits.overall
