"""The gate's rule, and the rule for a challenge that follows from it (journal/fixed-cost-gate.md).

Only a public check forfeits. A secret test scales or refuses, and its finding carries no value.
"""

import math
from typing import NamedTuple

import numpy as np
import torch

from mirelay.tasks.task import Dataset
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.validation.evidence import select_evidence_indices
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.public_checks import (
    ROUNDING_TOLERANCE,
    Delta,
    check_public_limits,
    has_low_confidence,
)
from mirelay.validation.public_limits import MIN_SAMPLE_SIZE, GateLimits
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.validation.secret_sample import (
    NonFiniteLossError,
    SecretSample,
    compute_z_score,
)
from mirelay.weights.model_weights import Weights
from mirelay.weights.scaling import scale_child

# Each further scale would reveal more of the secret examples.
SCALE_PERCENTS = (100, 75, 50, 25)
# From that many refusals on one parent, only the bound on the mean refuses, because each other
# test can fail all honest children of some parents. The stock client stops at its twelfth.
MAX_REFUSAL_COUNT = 8

# In standard errors of a reference turn. The slope is the first-order rise in loss at the export.
# Honest slopes approach a mean of 0, and vary by up to 2 (journal/late-honest-turns.md).
_HALVED_SLOPE, _MAX_SLOPE, _MAX_MEAN = 0.5, 5.0, 2.25
_MAX_ERROR_EXAMPLE_COUNT = 4096  # A larger gradient would resolve the harm of honest skew.
_REFERENCE_HARM_FACTOR = 2.0
_MAX_LOSS_SHARE = 0.5  # Of the parent's mean loss. Reference turns at too high a rate exceed it.
_SCALED_TOLERANCE = 1.1  # The changes in loss are not exactly proportional to the scale.

# For long turns, which mostly correct the parent's own noise, so that the slope says little.
_LONG_TURN_HALVED_SLOPE = 1.25
_CONCLUSIVE_Z_SCORES = 2.25, 3.5  # At norm 0, and at the reference norm, which may overshoot.
_NOISE_NORM_FACTOR, _NOISE_EFFECT_SHARE = 2.5, 0.4

_FORFEIT_FACTOR, _FORFEIT_Z_SCORE = 3.0, 4.0
_FORFEIT_QUANTILE = 0.7  # The smallest sample rarely has few of the other 30%.
_MIN_FORFEIT_SHARE = 0.125  # Of the parent's median loss.


class Acceptance(NamedTuple):
    scale_percent: int
    version: Weights  # The scaled child.


def draw_sample(
    runner: ModelRunner,
    secret_data: Dataset,
    limits: GateLimits,
    parent: Weights,
    generator: np.random.Generator,
) -> SecretSample:
    """Evaluate `parent` for one gate. In a validator, `generator` must have a secret seed."""
    indices = generator.choice(len(secret_data), limits.sample_size, replace=False)
    return SecretSample(runner, secret_data, parent, indices, int(generator.integers(1 << 62)))


def judge_child(
    limits: GateLimits,
    sample: SecretSample,
    child: Weights,
    delta: Delta,
    gradient: SecretGradient | None,
    *,
    is_copy: bool = False,
    refusal_count: int = 0,
) -> Acceptance | Finding:
    """`refusal_count` is that of earlier siblings. A new validator has no `gradient` yet."""
    parent, may_refuse = sample.parent, refusal_count < MAX_REFUSAL_COUNT
    if finding := check_public_limits(limits, parent, child, delta.norm, ROUNDING_TOLERANCE):
        return finding
    slope = _measure_slope(limits, gradient, delta)
    if (is_suspect := is_copy or slope > _MAX_SLOPE) and may_refuse:
        return Finding(ReasonCode.COPIED_DELTA if is_copy else ReasonCode.NO_BENEFIT)
    is_halved = slope > (_LONG_TURN_HALVED_SLOPE if limits.has_long_turns else _HALVED_SLOPE)
    norm_scale = (1 + ROUNDING_TOLERANCE) * limits.max_norm / delta.norm
    percent = _round_scale(0 if is_suspect else min(norm_scale, 0.5 if is_halved else 1))
    is_screened = may_refuse and limits.has_long_turns
    if is_screened and has_low_confidence(limits, parent, child, delta.norm):
        return Finding(ReasonCode.LOW_CONFIDENCE)

    def evaluate_scale(percent: int) -> tuple[Weights, Losses, float]:
        harms = sample.measure_harms(version := scale_child(parent, child, percent))
        excess = _compute_excess(limits, sample, harms, may_refuse)
        # Half of an honest turn that overshoots is harmless. Half of an ascent is not.
        if is_screened and _is_conclusive(limits, percent / 100 * delta.norm, harms):
            excess = max(excess, 2)
        return version, harms, excess

    try:
        version, harms, excess = evaluate_scale(percent)
        if is_screened and _is_noise(limits, delta, harms * 100 / percent):
            return Finding(ReasonCode.NO_BENEFIT)
        # A stalled gate's bound already fits whole honest turns, and can be very wide (F2176).
        if may_refuse and percent > (percent := _round_scale(percent / 100 / max(excess, 1))):
            version, _, excess = evaluate_scale(percent)
    except NonFiniteLossError:
        return Finding(ReasonCode.NON_FINITE_LOSS)
    return Finding(ReasonCode.HARM) if excess > _SCALED_TOLERANCE else Acceptance(percent, version)


def find_severe_harm(
    runner: ModelRunner,
    secret_data: Dataset,
    limits: GateLimits,
    parent: Weights,
    version: Weights,
    *,
    is_confirmation: bool = False,
) -> Finding | None:
    """Judge a challenge without evidence. Only `HARM` is a reason for a forfeit.

    A gate can miss a minority of harmed examples, so those alone never cause that finding.
    """
    indices = np.array_split(select_evidence_indices(secret_data), 2)[is_confirmation]
    sample, finding = SecretSample(runner, secret_data, parent, indices, int(is_confirmation)), None
    try:
        harms = sample.measure_harms(version)
    except NonFiniteLossError:
        finding = Finding(ReasonCode.NON_FINITE_LOSS)
        try:
            harms = sample.measure_finite_harms(version)
        except NonFiniteLossError:
            return finding
    median_loss = float(np.median(_select_magnitudes(sample.parent_losses)))
    bound = _compute_bound(limits, sample, MIN_SAMPLE_SIZE)
    limit = _FORFEIT_FACTOR * max(bound, _MIN_FORFEIT_SHARE * median_loss)
    harms = np.minimum(harms, np.quantile(harms, _FORFEIT_QUANTILE))
    return Finding(ReasonCode.HARM) if compute_z_score(harms, limit) > _FORFEIT_Z_SCORE else finding


def _round_scale(scale: float) -> int:
    return next((item for item in SCALE_PERCENTS if item <= 100 * scale), SCALE_PERCENTS[-1])


def _measure_slope(limits: GateLimits, gradient: SecretGradient | None, delta: Delta) -> float:
    """Return it in standard errors of a trained delta at the cap."""
    if gradient is None or not limits.has_reference:
        return 0.0
    rise = float(torch.from_numpy(gradient.calibrated) @ torch.from_numpy(delta.values))
    count = min(gradient.example_count or 1, _MAX_ERROR_EXAMPLE_COUNT)
    return rise / limits.compute_slope_error(limits.max_norm, count)


def _is_conclusive(limits: GateLimits, norm: float, harms: Losses) -> bool:
    """Return whether a delta with `norm` clearly does more harm than honest training."""
    size = min(norm / limits.reference_norm, 1)
    z_score = compute_z_score(harms, _compute_honest_harm(limits) * size**2)
    return z_score > float(np.interp(size, (0, 1), _CONCLUSIVE_Z_SCORES))


def _is_noise(limits: GateLimits, delta: Delta, harms: Losses) -> bool:
    """Return whether `delta` mostly has directions without an effect, which the metric discounts.

    They do harm later, because no training removes them.
    """
    size = float(torch.linalg.vector_norm(torch.from_numpy(delta.values))) / limits.euclidean_norm
    is_flat = size > _NOISE_NORM_FACTOR * max(delta.norm / limits.reference_norm, 1)
    min_deviation = _NOISE_EFFECT_SHARE * math.sqrt(size) * limits.slope_deviation
    return is_flat and bool(np.square(harms).mean() < min_deviation**2)


def _compute_excess(
    limits: GateLimits, sample: SecretSample, harms: Losses, may_refuse: bool
) -> float:
    """Return by which factor a delta is too large for the bound on the mean rise in loss."""
    max_mean = _compute_bound(limits, sample, len(harms))
    if may_refuse and (loss := float(_select_magnitudes(sample.parent_losses).mean())):
        max_mean = min(max_mean, _MAX_LOSS_SHARE * loss)
    return math.sqrt(max(harms.mean(), 0) / max_mean)  # Near a minimum, the rise is quadratic.


def _compute_bound(limits: GateLimits, sample: SecretSample, example_count: int) -> float:
    """No submission affects it (F1701)."""
    deviation = limits.slope_deviation or float(_select_magnitudes(sample.parent_losses).std())
    bound = _MAX_MEAN * deviation / math.sqrt(example_count)
    return max(bound, _compute_honest_harm(limits)) or math.inf


def _compute_honest_harm(limits: GateLimits) -> float:
    """After an unusually good version, honest turns raise the loss too (F1961)."""
    return _REFERENCE_HARM_FACTOR * max(limits.reference_harm, 0)


def _select_magnitudes(losses: Losses) -> Losses:
    """Return the absolute finite losses, or one 0 if there is none."""
    magnitudes: Losses = np.abs(losses[np.isfinite(losses)])
    return magnitudes if len(magnitudes) else np.zeros(1)
