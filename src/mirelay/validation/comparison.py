"""Paired differences between a parent and its child on secret examples."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from mirelay.tasks.runner import Losses
from mirelay.tasks.task import Indices
from mirelay.validation.blocks import Matrix
from mirelay.validation.output_cache import HashedWeights, OutputCache
from mirelay.weights.model_weights import FloatArray


@dataclass(frozen=True)
class Comparison:
    harms: Losses
    """The child's loss minus the parent's, for each example."""
    slopes: Losses
    """The first-order decrease in loss from the parent's outputs to the child's, at one scale."""
    curvature: float
    """The mean second derivative of the loss on that line."""
    groups: Indices | None
    gradient_size: float = math.inf
    """The mean absolute gradient at the parent's outputs, which falls as the model converges."""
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
    for version in (parent, child):
        cache.compute_outputs(version, offsets)
    return compare_outputs(cache, parent.weights_hash, child.weights_hash, offsets)


def compare_outputs(
    cache: OutputCache, parent_hash: str, child_hash: str, offsets: range
) -> Comparison:
    """Read cached outputs. An example whose parent result is not finite counts as unchanged."""
    is_finite = True
    harms, slopes, scale_slopes, curvatures, gradient_sizes = [], [], [], [], []
    for before, after in zip(
        cache.get_outputs(parent_hash, offsets), cache.get_outputs(child_hash, offsets), strict=True
    ):
        is_finite &= not (before.is_finite & ~after.is_finite).any()
        change = (after.values.astype(np.float64) - before.values) * before.is_finite[:, None]
        harms.append((after.losses - before.losses) * before.is_finite)
        slopes.append(-(change * before.gradients).sum(axis=1))
        scale_slopes.append(-(before.values * before.gradients).sum(axis=1))
        curvatures.append((change * after.gradients).sum(axis=1) + slopes[-1])
        gradient_sizes.append(np.abs(before.gradients).mean())
    return Comparison(
        np.hstack(harms),
        remove_scale_effect(np.hstack(slopes), np.hstack(scale_slopes)),
        float(np.mean(curvatures)),
        cache.get_groups(offsets),
        float(np.mean(gradient_sizes)),
        is_finite,
    )


def compute_centered_slopes(
    cache: OutputCache, ancestor_hashes: Sequence[str], child_hash: str, offsets: range
) -> tuple[Losses, Losses]:
    """Return the child's slopes at the last of its cached ancestors, and at their mean gradient.

    Both omit the offset that the outputs of all examples share. It follows the class shares of the
    newest collections, and says nothing about their labels. Only the second has the confidence.
    """
    ancestors = [cache.get_outputs(item, offsets) for item in ancestor_hashes]
    parent, child = ancestors[-1], cache.get_outputs(child_hash, offsets)

    def join_batches(arrays: Iterable[FloatArray | Matrix]) -> Matrix:
        rows = np.vstack(list(arrays), dtype=np.float64)
        return rows - rows.mean(axis=0) if parent[0].has_common_columns else rows

    change = join_batches(
        (after.values.astype(np.float64) - before.values) * before.is_finite[:, None]
        for before, after in zip(parent, child, strict=True)
    )
    values = join_batches(item.values for item in parent)
    gradients = join_batches(item.gradients for item in parent)
    mean_gradients = join_batches(
        np.mean([item.gradients for item in batch], axis=0)
        for batch in zip(*ancestors, strict=True)
    )
    slopes = remove_scale_effect(*(-(item * gradients).sum(axis=1) for item in (change, values)))
    return slopes, -(change * mean_gradients).sum(axis=1)


def remove_scale_effect(slopes: Losses, scale_slopes: Losses) -> Losses:
    """Regress out `scale_slopes`, the slopes of multiplying all outputs by one factor.

    Any damage lowers the loss of an overconfident model, which is no evidence of training.
    The results are jackknife values, whose standard error includes that of the regression.
    """
    count, centered = len(slopes), scale_slopes - scale_slopes.mean()
    regression_weights = centered / (centered @ centered or 1)
    residuals = slopes - scale_slopes * (regression_weights @ slopes)
    leverages = (1 / count + centered * regression_weights).clip(max=1 - 1e-6)
    mean_weights = 1 - count * scale_slopes.mean() * regression_weights
    influences: Losses = (residuals - residuals.mean()) * mean_weights / (1 - leverages)
    return influences + float(residuals.mean() - influences.mean())


def compute_standard_error(values: Losses) -> float:
    return float(values.std(ddof=1)) / math.sqrt(len(values))


def compute_z_score(values: Losses) -> float:
    return float(values.mean()) / (compute_standard_error(values) or 1)
