"""Derives limits from measured warm-up turns. journal/validation-rule.md explains the margins."""

import math
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from mirelay.validation.calibration import MAX_COSINE_LIMIT, HarmLimits, Interval
from mirelay.validation.comparison import Comparison
from mirelay.validation.harm import MIN_GROUP_EXAMPLE_COUNT
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import Weights

_NORM_EXPONENT = 0.75  # The norm of a delta grows at most with this power of the step count.
_COSINE_LIMIT_RANGE = Interval(0.5, MAX_COSINE_LIMIT)


@dataclass(frozen=True)
class MeasuredTurn:
    step_count: int
    tensor_norms: dict[str, float]
    scale_changes: dict[str, tuple[float, float]]
    buffer_changes: dict[str, float]
    cosine: float
    comparison: Comparison
    benefit: float

    @property
    def norm(self) -> float:
        return math.hypot(*self.tensor_norms.values())


def derive_weight_limits(
    turns: Sequence[MeasuredTurn], weights: Weights, max_step_count: int
) -> dict[str, Any]:
    """Return the fields of `Calibration` that the exact checks read."""
    longest = max(turns, key=lambda turn: turn.step_count)
    step_ratio = max_step_count / longest.step_count

    def extrapolate_maximum(get_value: Callable[[MeasuredTurn], float], exponent: float) -> float:
        return max(*map(get_value, turns), get_value(longest) * math.pow(step_ratio, exponent))

    def derive_tensor_limit(name: str, is_matrix: bool) -> float:
        """Vectors vary more with the data than matrices, and the warm-up may miss a rare tensor."""
        norm = extrapolate_maximum(lambda turn: turn.tensor_norms[name], _NORM_EXPONENT)
        return _round_limit(max((2 if is_matrix else 4) * norm, 0.01 * max_norm))

    def derive_scale_range(name: str) -> Interval:
        """The range is tighter below zero, because only shrinking a layer does damage."""
        shrinkage = extrapolate_maximum(lambda turn: -min(_list_scale_changes(turn, name)), 1)
        growth = extrapolate_maximum(lambda turn: max(_list_scale_changes(turn, name)), 1)
        return Interval(
            *map(_round_limit, (-2 * shrinkage - 0.5 * growth - 0.01, 3 * growth + 0.03))
        )

    def derive_buffer_limit(name: str, is_counter: bool) -> float:
        """A buffer that training leaves constant, such as a mask, must stay constant."""
        change = extrapolate_maximum(
            lambda turn: turn.buffer_changes[name], 1 if is_counter else 0.5
        )
        return _round_limit(1.5 * change + 1) if change else 0.0

    max_norm = extrapolate_maximum(lambda turn: turn.norm, _NORM_EXPONENT)
    specs = weights.manifest.get_specs(TensorRole.PARAMETER)
    return {
        "typical_norm": statistics.median(turn.norm for turn in turns),
        # A turn may have the examples or the time for only one step.
        "norm_range": Interval(
            0.01 * min(turn.norm / turn.step_count for turn in turns), 1.5 * max_norm
        ),
        "max_tensor_norms": {
            spec.name: derive_tensor_limit(spec.name, len(spec.shape) >= 2) for spec in specs
        },
        "scale_change_ranges": {
            spec.name: derive_scale_range(spec.name) for spec in specs if len(spec.shape) >= 2
        },
        "max_buffer_changes": {
            name: derive_buffer_limit(name, buffer.dtype.kind != "f")
            for name, buffer in weights.buffers.items()
        },
    }


def derive_output_limits(
    turns: Sequence[MeasuredTurn], extreme_turns: Sequence[MeasuredTurn]
) -> dict[str, Any]:
    """Return the statistical fields of `Calibration`. `extreme_turns` must only not forfeit."""
    return {
        "max_cosine": _COSINE_LIMIT_RANGE.clip_value(2 * max(turn.cosine for turn in turns)),
        "refusal_limits": _derive_harm_limits(turns, 0.3, 1.25),
        "forfeit_limits": _derive_harm_limits([*turns, *extreme_turns], 0.5, 1.5).scale_limits(4),
        "curvature_per_norm": min(turn.comparison.curvature / turn.norm for turn in turns),
        "gradient_size": statistics.median(turn.comparison.gradient_size for turn in turns),
        "reference_score": 2 * max(turn.benefit for turn in turns),
    }


def compute_effect_size(turns: Sequence[MeasuredTurn]) -> float:
    """Return the median over `turns` of the mean slope divided by its standard deviation."""
    slopes = [turn.comparison.slopes for turn in turns]
    return statistics.median(float(item.mean() / (item.std() or 1)) for item in slopes)


def _derive_harm_limits(
    turns: Sequence[MeasuredTurn], deviation_factor: float, harm_factor: float
) -> HarmLimits:
    comparisons = [turn.comparison for turn in turns]
    # The spread of per-example loss changes is a unit of harm that suits any loss function.
    deviation = statistics.median(float(item.harms.std()) for item in comparisons)
    max_harm = max(float(item.harms.mean()) for item in comparisons)
    overall = max(deviation_factor * deviation, harm_factor * max_harm)
    group_harms = [
        1.25 * float(harms.mean())
        for item in comparisons
        for harms in item.split_harms(2 * MIN_GROUP_EXAMPLE_COUNT).values()
    ]
    return HarmLimits(overall, max([overall + 3.2 * deviation, *group_harms]))


def _list_scale_changes(turn: MeasuredTurn, name: str) -> tuple[float, ...]:
    return 0.0, *turn.scale_changes.get(name, ())


def _round_limit(value: float) -> float:
    """A calibration has three limits per tensor, and must fit in one request."""
    return float(f"{value:.3g}")
