"""The checks that read no secret, so a client runs them first (journal/bounded-gate.md)."""

import math
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
from torch import Tensor

from benchmarks.recipe_chain.library.metric import Metric, whiten_delta
from mirelay.weights.model_weights import Weights


class PublicLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    min_norm: float
    max_norm: float
    min_confidence: float
    max_cosine: float


class DeltaMeasurement(NamedTuple):
    norm: float
    direction: Tensor
    """The whitened delta, with a Euclidean norm of 1."""
    confidence: float
    """The cosine of the output layer's delta and weights, in standard deviations of a random one.

    Wrong labels shrink that layer, so they give a large negative value.
    """


class Violation(NamedTuple):
    reason_code: str
    explanation: str


def measure_delta(metric: Metric, parent: Weights, child: Weights) -> DeltaMeasurement:
    """The output layer is the last entry of `metric`."""
    whitened, head_name = whiten_delta(metric, parent, child), list(metric)[-1]
    norm = math.sqrt(float(whitened.square().sum()))
    head = parent.get_tensors()[head_name].ravel().astype(np.float64)
    change = child.get_tensors()[head_name].ravel() - head
    deviation = math.sqrt((head @ head) * (change @ change) / head.size)
    return DeltaMeasurement(norm, whitened.div_(norm or 1), float(head @ change) / (deviation or 1))


def check_tensors(metric: Metric, parent: Weights, child: Weights) -> Violation | None:
    """Run this before `measure_delta`, whose norm bounds only the tensors of `metric`."""
    before = parent.get_tensors()
    for name, values in child.get_tensors().items():
        if name in metric:
            if not np.isfinite(values).all():
                return Violation("non_finite", f"{name!r} contains NaN or infinity")
        elif values is not before[name] and not np.array_equal(values, before[name]):
            return Violation("invalid_structure", f"the recipe does not train {name!r}")
    return None


def check_public_limits(
    limits: PublicLimits, delta: DeltaMeasurement, recent_directions: Iterable[Tensor]
) -> Violation | None:
    """`recent_directions` are those of the latest versions' deltas, in the same metric."""
    norm = delta.norm
    if not norm <= limits.max_norm:  # An overflow gives NaN.
        return Violation("norm_too_large", f"{norm=:.4g} exceeds max_norm={limits.max_norm:.4g}")
    if norm < limits.min_norm:
        return Violation("norm_too_small", f"{norm=:.4g} is below min_norm={limits.min_norm:.4g}")
    cosine = max((abs(float(delta.direction @ item)) for item in recent_directions), default=0.0)
    if cosine > limits.max_cosine:
        return Violation(
            "copied_delta",
            f"{cosine=:.3g} with a recent delta exceeds max_cosine={limits.max_cosine:.3g}",
        )
    return None


def find_label_warning(limits: PublicLimits, delta: DeltaMeasurement) -> str | None:
    """This never rejects: large honest turns can trigger it, and a cheater can avoid it."""
    if delta.confidence >= limits.min_confidence:
        return None
    return (
        f"many labels may be wrong: confidence={delta.confidence:.3g} is below "
        f"min_confidence={limits.min_confidence:.3g}"
    )
