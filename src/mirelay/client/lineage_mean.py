"""The mean of a lineage's versions, without the deltas that its inverses have subtracted."""

import numpy as np

from mirelay.protocol.records import Version
from mirelay.weights.model_weights import RunningMean, Weights


class LineageMean:
    def __init__(self) -> None:
        self._mean = RunningMean()
        self._versions: list[int] = []
        self._parent: Weights | None = None

    def add_version(self, record: Version, weights: Weights) -> None:
        """Add consecutive versions, oldest first. `weights` must not change until the next call."""
        if record.inverted_version is not None and self._parent is not None:
            count = sum(version >= record.inverted_version for version in self._versions)
            mean, share = self._mean.get_weights(), count / len(self._versions)
            mean.parameters += share * (weights.parameters - self._parent.parameters)
            for name, buffer in mean.buffers.items():
                if buffer.dtype.kind == "f":
                    buffer += share * (weights.buffers[name] - self._parent.buffers[name])
            # Some of those versions may have replaced the buffer, so too much can be subtracted.
            for spec in weights.manifest.tensors:
                if spec.is_non_negative:
                    buffer = mean.buffers[spec.name]
                    np.copyto(buffer, weights.buffers[spec.name], where=buffer <= 0)
        self._mean.add_weights(weights)
        self._versions.append(record.version)
        self._parent = weights

    def get_weights(self) -> Weights:
        return self._mean.get_weights()
