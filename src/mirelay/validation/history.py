"""The recent versions of the surviving lineage, and the part of a delta that they explain."""

import copy
from collections.abc import Sequence
from typing import Self

import numpy as np

from mirelay.weights.model_weights import FloatArray, Weights, average_weights

ANCHOR_LENGTH = 8

# A history depends on this many trailing versions only. To rebuild one, construct it from the
# oldest of them and append the others.
HISTORY_LENGTH = 17

# One chunk of all versions fits in a core's L2 cache.
_CHUNK_SIZE = 8192

# Directions with a smaller relative eigenvalue are float32 rounding errors of the Gram matrix.
_EIGENVALUE_CUTOFF = 1e-5


class History:
    """Stores private copies of weights. Callers must not modify the versions that it returns."""

    def __init__(self, initial_weights: Weights) -> None:
        self.versions: tuple[Weights, ...] = (initial_weights.copy(),)
        """Oldest first."""
        self.effects: tuple[float, ...] = ()
        """The gate's effect size for each version except the oldest."""

    @property
    def head(self) -> Weights:
        return self.versions[-1]

    def append(self, weights: Weights, effect: float) -> None:
        """Add an accepted version, with the rounded effect that the ledger records for it."""
        self.versions = (*self.versions, weights.copy())[-HISTORY_LENGTH:]
        self.effects = (*self.effects, effect)[-(HISTORY_LENGTH - 1) :]

    def copy(self) -> Self:
        """Return an independent history that shares all arrays with this one."""
        return copy.copy(self)

    def compute_anchor(self) -> Weights:
        """Return the mean of the last `ANCHOR_LENGTH` versions, or of all if there are fewer."""
        return average_weights(self.versions[-ANCHOR_LENGTH:])

    def compute_residual(self, child: Weights) -> FloatArray:
        """Return child minus head, without its projection on the stored versions.

        Each tensor is projected separately, so that mixing old versions with a different
        coefficient per layer leaves no residual either.
        """
        residual = np.empty_like(child.parameters)
        for tensor_slice in child.manifest.parameter_slices.values():
            rows = [weights.parameters[tensor_slice] for weights in (*self.versions, child)]
            _write_residual(rows, residual[tensor_slice])
        return residual


def _write_residual(rows: Sequence[FloatArray], output: FloatArray) -> None:
    chunks = [slice(start, start + _CHUNK_SIZE) for start in range(0, len(output), _CHUNK_SIZE)]
    gram = np.zeros((len(rows), len(rows)))
    for chunk in chunks:
        differences = _stack_differences(rows, chunk)
        gram += differences @ differences.T
    norms = np.sqrt(gram.diagonal()[:-1])
    norms[norms == 0] = 1
    correlations = gram[:-1, :-1] / np.outer(norms, norms)
    solution = np.linalg.lstsq(correlations, gram[:-1, -1] / norms, rcond=_EIGENVALUE_CUTOFF)[0]
    coefficients = np.append(-solution / norms, 1).astype(np.float32)
    for chunk in chunks:
        output[chunk] = coefficients @ _stack_differences(rows, chunk)


def _stack_differences(rows: Sequence[FloatArray], chunk: slice) -> FloatArray:
    """Return the first row and each row minus its predecessor.

    This basis has the same span as the versions, which are too nearly parallel for float32.
    """
    differences = np.empty((len(rows), len(rows[0][chunk])), np.float32)
    differences[0] = rows[0][chunk]
    for index in range(1, len(rows)):
        np.subtract(rows[index][chunk], rows[index - 1][chunk], out=differences[index])
    return differences
