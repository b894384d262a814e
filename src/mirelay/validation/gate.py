"""Decides whether a turn enters the lineage, and whether a refused turn forfeits its deposit.

journal/validation-rule.md has the measurements behind the constants.
"""

from collections.abc import Iterable

from mirelay.validation.calibration import MAX_GATE_EXAMPLE_COUNT, Calibration
from mirelay.validation.comparison import Comparison, compare_versions, compute_standard_error
from mirelay.validation.copies import check_history
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.harm import find_harm, is_harm_suspected
from mirelay.validation.output_cache import HashedWeights, OutputCache
from mirelay.validation.weight_checks import check_weights, compute_delta_norm

_EXAMPLE_COUNTS = (128, 256, MAX_GATE_EXAMPLE_COUNT)
# The self-check has none, so that another processor's rounding cannot cause a forfeit.
_ROUNDING_TOLERANCE = 0.005
_REFUSAL_ERROR_RATE = 0.1
_FORFEIT_ERROR_RATE = 1e-4
_SIGNIFICANT_STANDARD_ERRORS = 2
_REFUSAL_STANDARD_ERRORS = 2.5
# In a chain whose loss does not rise, the mean slope is at least half the mean curvature.
_MIN_SLOPE_PER_CURVATURE = 0.5
_MAX_NOISE_CURVATURE_RATIO = 2  # To that of the least sensitive warm-up turn.
_UPHILL_LIMIT_SHARE = 0.1  # Of the limit on harm.
_MIN_NORM_SHARE = 0.2  # Of a typical norm.


def check_submission(
    cache: OutputCache, calibration: Calibration, parent: HashedWeights, child: HashedWeights
) -> Finding | None:
    """Return None to accept `child`. An exact finding rejects it, and any other refuses it."""
    if finding := check_weights(calibration, parent.weights, child.weights, _ROUNDING_TOLERANCE):
        return finding
    cache.record_version(parent)
    if finding := check_history(cache.copy_detector, calibration, parent.weights, child.weights):
        return finding
    counts = sorted({min(count, calibration.gate_example_count) for count in _EXAMPLE_COUNTS})
    return judge_comparisons(
        calibration,
        compute_delta_norm(parent.weights, child.weights),
        (compare_versions(cache, parent, child, range(count)) for count in counts),
    )


def recheck_harm(
    cache: OutputCache, calibration: Calibration, parent: HashedWeights, child: HashedWeights
) -> Finding | None:
    """Repeat the gate's harm tests on its largest sample, for a challenge without evidence."""
    comparison = compare_versions(cache, parent, child, range(MAX_GATE_EXAMPLE_COUNT))
    return find_harm(comparison, calibration.refusal_limits, _REFUSAL_ERROR_RATE)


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
    return find_harm(compare_versions(cache, parent, child, offsets), limits, _FORFEIT_ERROR_RATE)


def judge_comparisons(
    calibration: Calibration, delta_norm: float, comparisons: Iterable[Comparison]
) -> Finding | None:
    """Read growing samples while an estimate fails its limit.

    An undecided turn is accepted, unless its slope is too small for a large norm.
    """
    limits, finding = calibration.refusal_limits, None
    for comparison in comparisons:
        if finding := find_harm(comparison, limits, _REFUSAL_ERROR_RATE):
            return finding
        slope, error = float(comparison.slopes.mean()), compute_standard_error(comparison.slopes)
        min_slope = _compute_min_slope(calibration, delta_norm, comparison)
        norm_limit = _compute_large_delta_slope(calibration, delta_norm, comparison)
        if norm_limit > max(slope, 0.0):
            finding = Finding(ReasonCode.NO_BENEFIT, slope, norm_limit)
        elif max(slope, -comparison.harms.mean()) > min_slope:
            if not is_harm_suspected(comparison, limits):
                break
        elif slope + _REFUSAL_STANDARD_ERRORS * error <= min_slope:
            return Finding(ReasonCode.NO_BENEFIT, slope, min_slope)
    return finding


def _compute_convergence_factor(calibration: Calibration, comparison: Comparison) -> float:
    if comparison.gradient_size < calibration.gradient_size:
        return comparison.gradient_size / calibration.gradient_size
    return 1.0


def _compute_large_delta_slope(
    calibration: Calibration, delta_norm: float, comparison: Comparison
) -> float:
    """Longer training raises the slope with the norm. Added noise raises only the norm.

    The result is positive only above a typical norm (journal/gate-evaluation.md).
    """
    curvature = _compute_convergence_factor(calibration, comparison) * calibration.unit_curvature
    if comparison.curvature > _MAX_NOISE_CURVATURE_RATIO * curvature * delta_norm**2:
        return 0.0
    return curvature * calibration.typical_norm * (delta_norm - calibration.typical_norm)


def _compute_min_slope(
    calibration: Calibration, delta_norm: float, comparison: Comparison
) -> float:
    """Earlier turns can only lower this limit, by reducing the parent's gradient."""
    slopes, factor = comparison.slopes, _compute_convergence_factor(calibration, comparison)
    min_slope = factor * calibration.min_effect_size * float(slopes.std())
    if slopes.mean() <= _SIGNIFICANT_STANDARD_ERRORS * compute_standard_error(slopes):
        # Noise moves the outputs less than any trained delta of the same norm.
        norm = max(delta_norm, _MIN_NORM_SHARE * calibration.typical_norm)
        missing_curvature = factor * calibration.unit_curvature * norm**2 - comparison.curvature
        min_slope = max(min_slope, _MIN_SLOPE_PER_CURVATURE * missing_curvature)
    # On a converged model, an honest turn can point slightly uphill.
    return min_slope or -_UPHILL_LIMIT_SHARE * calibration.refusal_limits.overall
