"""The gate's tests on secret examples. They only refuse, and their findings carry no value.

journal/bounded-gate.md has the measurements behind the constants.
"""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np
import torch

from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.task import Dataset, Indices, TaskError
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.validation.evidence import select_evidence_indices
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.group_harm import GroupMonitor
from mirelay.validation.public_checks import Delta, has_low_confidence, interpolate_weights
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.recent_copies import CopyDetector
from mirelay.validation.reference_turns import ReferenceTurn
from mirelay.validation.relabelling import PairMonitor
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.validation.secret_sample import (
    MIN_SECRET_EXAMPLE_COUNT,
    NonFiniteLossError,
    SecretSample,
    compute_z_score,
)
from mirelay.weights.model_weights import Array, FloatArray, Weights

_EXAMPLE_COUNTS = (64, 128, 256, 512)

# In standard errors.
_MIN_SLOPE, _SLOPE_AT_CAP, _MAX_SLOPE = -2.2, 2.0, 3.0
_SMALL_DELTA_MARGIN = 0.75  # Lowers `_MIN_SLOPE`.
_ACCEPTED_Z_SCORE, _REFUSED_Z_SCORE, _CONCLUSIVE_Z_SCORE = -1.2, 1.7, 4.0
_EARLY_ACCEPTANCE_MARGIN, _EARLY_REFUSAL_MARGIN = 1.5, 2.5
_BENEFICIAL_Z_SCORE = -2.0

# At a fixed rate, a turn that corrects an oscillation is often uphill at the anchor.
_UNSTEERED_ASCENT_SHARE = 0.2
_TYPICAL_NORM_RATIO = 0.8  # Of a skewed turn to the reference turns.
# In deviations of the reference turns.
_MAX_HARM, _MAX_EXCUSED_HARM = 0.4, 1.2
_MIN_SENSITIVITY, _MIN_EUCLIDEAN_SENSITIVITY = 0.12, 0.35
_MAX_GROUP_UNIT = 2.0
_LINEAR_LOSS_SHARE = 0.25  # Of the parent's mean loss. A larger loss counts logarithmically.
_MIN_BFLOAT16_NORM_RATIO = 0.5

# The bound on harm, which no submission affects (journal/bugs/F1701-norm-widens-harm-limit.md).
_MIN_BOUND_SHARE, _MAX_BOUND_SHARE = 0.125, 0.5  # Of the parent's median and mean loss.
_MAX_WIDENING = 2.0  # After `_MAX_REFUSAL_COUNT` refusals.
# Of a reference turn's harm (journal/bugs/F1961-good-version-stops-chain.md). The gate's factor
# grows from 0 with the refusals. A challenge's allows for another validator's rounding.
_GATE_REFERENCE_FACTOR, _FORFEIT_REFERENCE_FACTOR = 2.0, 5.0
_FORFEIT_FACTOR = 1.25  # Of the widest bound.
_FORFEIT_QUANTILE = 0.8  # 64 examples miss the other 20% with a probability below 1e-6.
_HARM_BOUND_RULES_VERSION, _UNBOUNDED_FORFEIT_FACTOR = 5, 2.5

# After a harmful version, or on an unusually good one, a test could otherwise refuse every turn.
_MAX_REFUSAL_COUNT = 11  # The stock client stops at its twelfth consecutive refusal.


class _Comparison:
    """Growing samples for one gate. `parent` is evaluated once on each."""

    def __init__(self, checker: "SecretChecker", parent: Weights, parts: list[Indices]) -> None:
        self.parent, self._checker, self._parts = parent, checker, parts
        self.samples = [checker.create_sample(parent, parts[0])]

    def get_parent_losses(self, example_count: int) -> Losses:
        return np.concatenate([item.parent_losses for item in self.samples])[:example_count]

    def iterate_harms(self, weights: Weights) -> Iterator[Losses]:
        harms = np.empty(0)
        for index, part in enumerate(self._parts):
            if index == len(self.samples):
                self.samples.append(self._checker.create_sample(self.parent, part))
            yield (harms := np.append(harms, self.samples[index].measure_harms(weights)))


class SecretChecker:
    """One thread at a time may use it. In a validator, `generator` must have a secret seed."""

    def __init__(
        self, runner: ModelRunner, secret_data: Dataset, generator: np.random.Generator
    ) -> None:
        if len(secret_data) < MIN_SECRET_EXAMPLE_COUNT:
            raise TaskError(
                f"secret_data has {len(secret_data)} examples, "
                f"expected at least {MIN_SECRET_EXAMPLE_COUNT}"
            )
        self._runner, self._dataset, self._generator = runner, secret_data, generator
        self.copy_detector = CopyDetector(runner.manifest.parameter_count, generator)
        self._groups = GroupMonitor(secret_data, generator)
        self._pairs = PairMonitor()
        self._prepared: _Comparison | None = None

    @property
    def harm_sums(self) -> tuple[Array, Array]:
        """What the monitors of groups and of pairs remember of earlier submissions."""
        return self._groups.sums, self._pairs.sums

    @harm_sums.setter
    def harm_sums(self, sums: tuple[Array, Array]) -> None:
        self._groups.sums[:], self._pairs.sums = sums

    def create_sample(self, parent: Weights, indices: Indices) -> SecretSample:
        seed = int(self._generator.integers(1 << 62))
        return SecretSample(self._runner, self._dataset, parent, indices, seed)

    def prepare_parent(self, parent: Weights | None) -> None:
        """Draw the next gate's sample and evaluate `parent` on it, or discard that with None."""
        self._prepared = None if parent is None else self._take_comparison(parent)

    def check_child(
        self,
        limits: GateLimits,
        gradient: SecretGradient | None,
        parent: Weights,
        child: Weights,
        delta: Delta,
        refusal_count: int = 0,
        ancestors: Sequence[FloatArray] = (),
        get_reference: Callable[[], ReferenceTurn | None] = lambda: None,
    ) -> Finding | None:
        """`child` has passed the public checks. `refusal_count` is that of its earlier siblings.

        `ancestors` are `copy_detector`'s samples of up to `COPY_VERSION_COUNT` recent versions.
        `get_reference` may train, so it is called only if `child` exceeds a limit on harm.
        """
        try:
            return self._check_child(
                limits, gradient, parent, child, delta, refusal_count, ancestors, get_reference
            )
        except NonFiniteLossError:
            return Finding(ReasonCode.NON_FINITE_LOSS)

    def find_severe_harm(
        self,
        limits: GateLimits,
        parent: Weights,
        child: Weights,
        delta: Delta,
        *,
        is_confirmation: bool = False,
        rules_version: int = MAX_RULES_VERSION,
        get_reference: Callable[[], ReferenceTurn | None] = lambda: None,
    ) -> Finding | None:
        """Judge a challenge without evidence. Only `HARM` is a reason for a forfeit.

        A gate can miss a minority of harmed examples, so those alone never cause that finding.
        """
        halves = np.array_split(select_evidence_indices(self._dataset), 2)
        sample, finding = self.create_sample(parent, halves[is_confirmation]), None
        limit = _FORFEIT_FACTOR * _MAX_WIDENING * _compute_harm_bound(limits, sample.parent_losses)
        try:
            harms = sample.measure_harms(child)
        except NonFiniteLossError:
            finding = Finding(ReasonCode.NON_FINITE_LOSS)
            try:
                harms = sample.measure_finite_harms(child)
            except NonFiniteLossError:
                return finding
        if rules_version < _HARM_BOUND_RULES_VERSION:  # Its gate may have had no such bound.
            deviation = float(harms.std())
            max_harm = max(
                _MAX_EXCUSED_HARM * _compute_harm_unit(limits, delta, harms), _MAX_HARM * deviation
            )
            margin = 2 * limits.error_factor * deviation / math.sqrt(_EXAMPLE_COUNTS[0])
            limit = max(limit, _UNBOUNDED_FORFEIT_FACTOR * max_harm + margin)
        harms = np.minimum(harms, np.quantile(harms, _FORFEIT_QUANTILE))
        if compute_z_score(harms, limit) > _CONCLUSIVE_Z_SCORE and (reference := get_reference()):
            limit = max(limit, _FORFEIT_REFERENCE_FACTOR * reference.harm)
        is_harmful = compute_z_score(harms, limit) > _CONCLUSIVE_Z_SCORE
        return Finding(ReasonCode.HARM) if is_harmful else finding

    def _check_child(
        self,
        limits: GateLimits,
        gradient: SecretGradient | None,
        parent: Weights,
        child: Weights,
        delta: Delta,
        refusal_count: int,
        ancestors: Sequence[FloatArray],
        get_reference: Callable[[], ReferenceTurn | None],
    ) -> Finding | None:
        comparison, factor = self._take_comparison(parent), max(1 + refusal_count, 2) / 2
        samples, bound_samples = itertools.tee(comparison.iterate_harms(child))
        harms = next(samples)

        def compute_reference_bound() -> float:
            """Every limit on the mean harm rises to this, or honest training could never pass."""
            share = np.interp(refusal_count, (1, _MAX_REFUSAL_COUNT), (0, _GATE_REFERENCE_FACTOR))
            return float(share) * reference.harm if share and (reference := get_reference()) else 0

        def check_harm_bound() -> Finding | None:
            first_samples, second_samples = itertools.tee(bound_samples)
            finding = _check_harm_bound(limits, comparison, first_samples, refusal_count)
            if not (finding and (min_bound := compute_reference_bound())):
                return finding
            return _check_harm_bound(limits, comparison, second_samples, refusal_count, min_bound)

        unit, decrease = (
            _compute_harm_unit(limits, delta, harms),
            _measure_decrease(gradient, delta),
        )
        is_stalled = refusal_count >= _MAX_REFUSAL_COUNT
        # A steep delta may overshoot. After a deep revert, `unit` can be far too small.
        max_harm = min(_MAX_HARM * unit * factor + max(decrease, 0), _MAX_EXCUSED_HARM * unit)
        max_harm = max(max_harm, is_stalled * _MAX_HARM * float(harms.std()))
        if compute_z_score(harms, max_harm) > 2 * limits.error_factor:
            max_harm = max(max_harm, compute_reference_bound())
        if compute_z_score(harms, max_harm) > 2 * limits.error_factor:
            return Finding(ReasonCode.HARM, is_near_limit=bool(harms.mean() < 2 * max_harm))
        if is_stalled:
            return check_harm_bound()
        # While the loss falls steeply, consecutive honest deltas are nearly parallel.
        is_helpful = compute_z_score(harms) < -_CONCLUSIVE_Z_SCORE
        if self.copy_detector.is_copy(ancestors, child, math.inf if is_helpful else factor):
            return Finding(ReasonCode.COPIED_DELTA)
        if has_low_confidence(limits, parent, delta, factor):
            return Finding(ReasonCode.LOW_CONFIDENCE)
        euclidean_norm = float(torch.linalg.vector_norm(torch.from_numpy(delta.values)))
        norm_ratio = delta.norm / limits.reference_norm

        def is_noise(values: Losses) -> bool:
            return _is_noise(limits, delta, euclidean_norm, factor * values)

        # The rounding errors of bfloat16 would count as the effect of a small delta.
        is_rounded = self._runner.evaluation_backend.precision != "float32"
        if (
            self._test_in_float32(is_noise, parent, child)
            if is_rounded and norm_ratio < _MIN_BFLOAT16_NORM_RATIO
            else all(map(is_noise, itertools.chain([harms], samples)))
        ):
            return Finding(ReasonCode.NO_BENEFIT)
        if finding := check_harm_bound():
            return finding
        group = self._pairs.find_relabelled_class(limits, parent, delta, factor)
        if group is None:
            unit = min(unit, _MAX_GROUP_UNIT * limits.slope_deviation or math.inf)
            group = self._groups.find_harmed_group(
                comparison.samples[0].indices,
                harms,
                lambda indices: self.create_sample(parent, indices).measure_harms(child),
                factor * unit * min(limits.error_factor, 2),
            )
        if group is not None:
            return Finding(ReasonCode.GROUP_HARM, group=group, is_near_limit=True)
        if limits.error_factor > 1 and decrease < 0:
            decrease *= _UNSTEERED_ASCENT_SHARE
        count = max(gradient.example_count, 1) if gradient else 1
        error = max(
            limits.compute_slope_error(delta.norm, count), float(harms.std()) / math.sqrt(count)
        )
        penalty = _SLOPE_AT_CAP * (delta.norm / limits.max_norm) ** 2
        slope = min(decrease / (limits.error_factor * error or math.inf) - penalty, _MAX_SLOPE)
        return _check_benefit(limits, comparison, child, harms, norm_ratio, slope + factor - 1)

    def _test_in_float32(
        self, condition: Callable[[Losses], bool], parent: Weights, child: Weights
    ) -> bool:
        """Return whether `condition` holds for the growing samples of a new comparison."""
        backend = self._runner.evaluation_backend
        self._runner.evaluation_backend = Backend(backend.device)
        try:
            return all(map(condition, self._take_comparison(parent).iterate_harms(child)))
        finally:
            self._runner.evaluation_backend = backend

    def _take_comparison(self, parent: Weights) -> _Comparison:
        prepared, self._prepared = self._prepared, None
        if prepared is not None and prepared.parent is parent:
            return prepared
        # The first sample screens the groups, so it needs an example of most.
        counts = _EXAMPLE_COUNTS[self._groups.group_count > _EXAMPLE_COUNTS[0] :]
        return _Comparison(self, parent, np.split(self._groups.draw_order(), counts)[:-1])


def _measure_decrease(gradient: SecretGradient | None, delta: Delta) -> float:
    """Return the first-order decrease in loss at the anchor. A new validator has no `gradient`."""
    if gradient is None:
        return 0.0
    return -float(torch.from_numpy(gradient.calibrated) @ torch.from_numpy(delta.values))


def _check_harm_bound(
    limits: GateLimits,
    comparison: _Comparison,
    samples: Iterable[Losses],
    refusal_count: int,
    min_bound: float = 0.0,
) -> Finding | None:
    """The child's mean harm must be below the bound. A large standard error excuses nothing."""
    widening = float(np.interp(refusal_count, (1, _MAX_REFUSAL_COUNT), (1, _MAX_WIDENING)))
    for harms in samples:
        parent_losses = comparison.get_parent_losses(len(harms))
        max_bound = _MAX_BOUND_SHARE * float(_select_magnitudes(parent_losses).mean())
        bound = max(
            widening * min(_compute_harm_bound(limits, parent_losses), max_bound), min_bound
        )
        if (z_score := compute_z_score(harms, bound)) < _ACCEPTED_Z_SCORE:
            return None
        if z_score > _CONCLUSIVE_Z_SCORE:
            break
    if z_score <= 0:
        return None
    return Finding(ReasonCode.HARM, is_near_limit=bool(harms.mean() < 2 * bound))


def _compute_harm_bound(limits: GateLimits, parent_losses: Losses) -> float:
    magnitudes = _select_magnitudes(parent_losses)
    deviation = limits.slope_deviation if limits.has_reference else float(magnitudes.std())
    return max(_MAX_HARM * deviation, _MIN_BOUND_SHARE * float(np.median(magnitudes)))


def _select_magnitudes(losses: Losses) -> Losses:
    """Return the absolute finite losses, or one 0 if there is none."""
    magnitudes: Losses = np.abs(losses[np.isfinite(losses)])
    return magnitudes if len(magnitudes) else np.zeros(1)


def _check_benefit(
    limits: GateLimits,
    comparison: _Comparison,
    child: Weights,
    harms: Losses,
    norm_ratio: float,
    slope: float,
) -> Finding | None:
    """Half of the delta must not raise the parent's loss by more than `slope` excuses."""
    size = min(norm_ratio / _TYPICAL_NORM_RATIO, 1)
    if slope + _SMALL_DELTA_MARGIN * (1 - size) < _MIN_SLOPE:
        return Finding(ReasonCode.NO_BENEFIT, is_near_limit=slope > -_CONCLUSIVE_Z_SCORE)
    limit = limits.error_factor * (_REFUSED_Z_SCORE + slope)

    def measure_z_score(values: Losses) -> float:
        z_score = compute_z_score(values)
        # A turn that lowers the confidence of an overconfident model raises most small losses.
        if limits.error_factor == 1 or z_score < _ACCEPTED_Z_SCORE:
            return z_score
        compressed = _compress_harms(comparison.get_parent_losses(len(values)), values)
        return max(z_score, compute_z_score(compressed))

    def is_accepted(z_score: float, example_count: int) -> bool:
        """Return whether the largest sample would very likely stay below `limit`."""
        share = example_count / _EXAMPLE_COUNTS[-1]
        return z_score < limit * math.sqrt(share) - _EARLY_ACCEPTANCE_MARGIN * math.sqrt(1 - share)

    # A large delta can have a low loss, and still damage the export, which averages versions.
    if norm_ratio < 2 and is_accepted(measure_z_score(harms), len(harms)):
        return None
    midpoint = interpolate_weights(comparison.parent, child, max(size, 0.25) / 2)
    for values in comparison.iterate_harms(midpoint):
        if is_accepted(measure_z_score(values), len(values)):
            return None
        if compute_z_score(values) > limit + _EARLY_REFUSAL_MARGIN * limits.error_factor:
            break
    return Finding(ReasonCode.NO_BENEFIT, is_near_limit=True)


def _compress_harms(parent_losses: Losses, harms: Losses) -> Losses:
    """Once most losses are near 0, the variance of the few large ones hides their rise."""
    scale = _LINEAR_LOSS_SHARE * float(_select_magnitudes(parent_losses).mean()) or 1.0
    losses = np.nan_to_num(parent_losses, posinf=0, neginf=0)
    compressed: Losses = np.arcsinh((losses + harms) / scale) - np.arcsinh(losses / scale)
    return compressed


def _is_noise(limits: GateLimits, delta: Delta, euclidean_norm: float, harms: Losses) -> bool:
    """Return whether the delta changes the losses much less than a trained one of its norm.

    The metric discounts the directions without an effect, which make up most of a random delta.
    The Euclidean norm does not, but a preconditioned turn has as much of them.
    """

    def compute_expected_deviation(norm_ratio: float) -> float:
        return limits.slope_deviation * min(norm_ratio, math.sqrt(norm_ratio))

    expected = compute_expected_deviation(delta.norm / limits.reference_norm)
    min_deviation = _MIN_SENSITIVITY * limits.error_factor * expected
    if limits.error_factor > 1 and compute_z_score(harms) > _BENEFICIAL_Z_SCORE:
        expected = compute_expected_deviation(euclidean_norm / limits.euclidean_norm)
        min_deviation = max(min_deviation, _MIN_EUCLIDEAN_SENSITIVITY * expected)
    return float(harms.std()) < min_deviation


def _compute_harm_unit(limits: GateLimits, delta: Delta, harms: Losses) -> float:
    if not limits.has_reference:
        return float(harms.std()) or math.inf
    return limits.slope_deviation * max(delta.norm / limits.reference_norm, 1)
