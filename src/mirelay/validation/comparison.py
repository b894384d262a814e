"""Paired differences between a parent and its child on secret examples."""

import math
from dataclasses import dataclass

import numpy as np

from mirelay.tasks.runner import Losses
from mirelay.tasks.task import Indices
from mirelay.validation.output_cache import HashedWeights, OutputCache


@dataclass(frozen=True)
class Comparison:
    harms: Losses
    """The child's loss minus the parent's, for each example."""
    slopes: Losses
    """The first-order decrease in loss from the parent's outputs to the child's, at one scale."""
    curvature: float
    """The mean second derivative of the loss on that line."""
    groups: Indices | None
    is_finite: bool = True
    """False if the child has a non-finite result for an example and the parent does not."""

    def split_harms(self, min_count: int) -> dict[int, Losses]:
        """Return the harms of each group that has at least `min_count` examples."""
        if self.groups is None:
            return {}
        groups, counts = np.unique(self.groups, return_counts=True)
        return {int(item): self.harms[self.groups == item] for item in groups[counts >= min_count]}


def compare_versions(
    cache: OutputCache, parent: HashedWeights, child: HashedWeights, offsets: range
) -> Comparison:
    """An example on which the parent has a non-finite result counts as unchanged."""
    is_finite = True
    harms, slopes, scale_slopes, curvatures = [], [], [], []
    for before, after in zip(
        cache.compute_outputs(parent, offsets), cache.compute_outputs(child, offsets), strict=True
    ):
        is_finite &= not (before.is_finite & ~after.is_finite).any()
        change = (after.values.astype(np.float64) - before.values) * before.is_finite[:, None]
        harms.append((after.losses - before.losses) * before.is_finite)
        slopes.append(-(change * before.gradients).sum(axis=1))
        scale_slopes.append(-(before.values * before.gradients).sum(axis=1))
        curvatures.append((change * after.gradients).sum(axis=1) + slopes[-1])
    return Comparison(
        np.hstack(harms),
        remove_scale_effect(np.hstack(slopes), np.hstack(scale_slopes)),
        float(np.mean(curvatures)),
        cache.get_groups(offsets),
        is_finite,
    )


def remove_scale_effect(slopes: Losses, scale_slopes: Losses) -> Losses:
    """Regress out `scale_slopes`, the slopes of multiplying all outputs by one factor.

    Any damage lowers the loss of an overconfident model, which is no evidence of training.
    """
    centered = scale_slopes - scale_slopes.mean()
    return slopes - scale_slopes * float(centered @ slopes / (centered @ centered or 1))


def compute_standard_error(values: Losses) -> float:
    return float(values.std(ddof=1)) / math.sqrt(len(values))
