"""The running average of a lineage, without the deltas that its inverses have subtracted."""

from collections.abc import Iterable

import numpy as np

from mirelay.protocol.averages import BIAS_STEPS_PER_UNIT, BiasRefit
from mirelay.protocol.records import Version
from mirelay.weights.average import RunningAverage
from mirelay.weights.model_weights import Weights


class LineageAverage:
    def __init__(self, weights: Weights, version_ranges: Iterable[tuple[int, int]] = ()) -> None:
        """It updates `weights` in place. Without `version_ranges`, they are a first version."""
        self.version_ranges = list(version_ranges)  # Each has a first and a last version.
        self._average = RunningAverage(weights, len(self.list_versions()))

    @property
    def weights(self) -> Weights:
        return self._average.weights

    def list_versions(self) -> list[int]:
        return [item for first, last in self.version_ranges for item in range(first, last + 1)]

    def add_version(self, record: Version, parent: Weights, weights: Weights) -> None:
        """Add the lineage's next version. Only an inverse reads `parent`."""
        if record.inverted_version is not None and self.version_ranges:
            position = sum(item <= record.inverted_version for item in self.list_versions())
            self._average.remove_delta(max(position, 1), parent, weights)
        self._average.add_weights(weights)
        ranges, first = self.version_ranges, record.version
        if ranges and ranges[-1][1] == record.version - 1:
            first, _ = ranges.pop()
        ranges.append((first, record.version))

    def apply_bias_refit(self, refit: BiasRefit | None) -> Weights:
        """Return new weights, or `weights` itself without `refit`."""
        if refit is None:
            return self.weights
        result, offsets = self.weights.copy(), np.array(refit.offsets, np.float32)
        span = result.manifest.parameter_slices[refit.tensor_name]
        result.parameters[span] += offsets / np.float32(BIAS_STEPS_PER_UNIT)
        return result
