"""Finds a delta that harms one group of examples, as relabelling a class does.

A group's harm is its mean rise in loss times the square root of its share of the examples, in
units of the reference turns' deviation. journal/bounded-gate.md has the measurements.
"""

from collections.abc import Callable

import numpy as np

from mirelay.tasks.task import Dataset, GroupedDataset, Indices
from mirelay.tasks.training.runner import Losses

_MAX_HARM, _MIN_HARM = 0.8, 0.2
_SUSPECT_COUNT = 3
_MIN_GROUP_SIZE, _MAX_GROUP_EXAMPLE_COUNT = 3, 16
_MAX_REFUSED_EXCESS = 3
_SCREENING_SHARE = 0.4  # Of the limit.
_FREE_HARM, _DECAY, _BUDGET = 0.1, 0.99, 0.8


class GroupMonitor:
    """Measures the most harmed group in every gate, and lowers its limit as its harms add up."""

    def __init__(self, dataset: Dataset, generator: np.random.Generator) -> None:
        indices = np.arange(len(dataset))
        labels = dataset.get_groups(indices) if isinstance(dataset, GroupedDataset) else 0 * indices
        self._labels, self._groups, self._sizes = np.unique(
            labels, return_inverse=True, return_counts=True
        )
        self._weights = np.sqrt(self._sizes / len(indices)) * (self._sizes >= _MIN_GROUP_SIZE)
        self._generator = generator
        self.sums = np.zeros((2, len(self._sizes)))

    @property
    def group_count(self) -> int:
        return len(self._sizes)

    def draw_order(self) -> Indices:
        """Return a random permutation, in each prefix of which the groups have their shares."""
        order = self._generator.permutation(len(self._groups))
        order = order[np.argsort(self._groups[order], kind="stable")]
        starts = self._sizes.cumsum() - self._sizes - self._generator.random(self.group_count)
        groups = self._groups[order]
        return order[np.argsort((np.arange(len(order)) - starts[groups]) / self._sizes[groups])]

    def find_harmed_group(
        self,
        indices: Indices,
        harms: Losses,
        measure_harms: Callable[[Indices], Losses],
        unit: float,
    ) -> int | None:
        """Screen the `harms` at `indices`, and measure the suspected groups on more examples."""
        if self.group_count == 1:
            return None
        submitted_harms, accepted_harms = self.sums
        limits = np.full(self.group_count, _MAX_HARM)
        priorities = self._average_groups(indices, harms) / unit
        watched = submitted_harms.argmax()
        if (excess := _compute_excess(submitted_harms, watched)) > 1:
            # Refused turns are free, so they alone must not cause many honest refusals.
            excess = max(
                min(excess**2, _MAX_REFUSED_EXCESS),
                _compute_excess(accepted_harms, watched) ** 2,
            )
            limits[watched], priorities[watched] = max(_MAX_HARM / excess, _MIN_HARM), np.inf
        suspects = np.argsort(-priorities)[:_SUSPECT_COUNT]
        suspects = suspects[priorities[suspects] > _SCREENING_SHARE * _MAX_HARM]
        self.sums *= _DECAY
        if len(suspects) == 0:
            return None
        members = (np.flatnonzero(self._groups == group) for group in suspects)
        sample = np.concatenate(
            [self._generator.permutation(item)[:_MAX_GROUP_EXAMPLE_COUNT] for item in members]
        )
        group_harms = self._average_groups(sample, measure_harms(sample)) / unit
        additions = (group_harms - _FREE_HARM).clip(0, _MAX_HARM)
        submitted_harms += additions
        if group_harms[group := (group_harms / limits).argmax()] > limits[group]:
            return int(self._labels[group])
        accepted_harms += additions
        return None

    def _average_groups(self, indices: Indices, harms: Losses) -> Losses:
        groups = self._groups[indices]
        counts = np.bincount(groups, minlength=self.group_count).clip(min=1)
        means: Losses = self._weights * np.bincount(groups, harms, self.group_count) / counts
        return means


def _compute_excess(sums: Losses, group: np.intp) -> float:
    """Return by how many budgets the sum of `group` exceeds what honest turns cause in others."""
    return max(float(sums[group] - 2 * np.quantile(sums, 0.75, method="lower")), 0) / _BUDGET
