"""The recent versions of the surviving lineage, and the part of a delta that they explain."""

import copy
from typing import Self

import numpy as np
from numpy.typing import NDArray

from mirelay.weights.model_weights import Weights, average_weights

ANCHOR_LENGTH = 8

# A history depends on this many trailing versions only. To rebuild one, construct it from the
# oldest of them and append the others.
HISTORY_LENGTH = 17

# One chunk of a delta stays in a core's L2 cache while all versions are multiplied with it.
# Summing the chunks in float64 also bounds the rounding error for tensors of any size.
_CHUNK_SIZE = 32768

# Directions with a smaller relative eigenvalue are rounding errors of the Gram matrix.
_EIGENVALUE_CUTOFF = 1e-4

Matrix = NDArray[np.float64]


class History:
    """Stores private copies of weights. Callers must not modify the versions that it returns."""

    def __init__(self, initial_weights: Weights) -> None:
        self.versions: tuple[Weights, ...] = (initial_weights.copy(),)
        """Oldest first."""
        squared_norms = [
            np.einsum("i,i->", values, values, dtype=np.float64)
            for values in (
                initial_weights.parameters[tensor_slice]
                for tensor_slice in initial_weights.manifest.parameter_slices.values()
            )
        ]
        # Shape (tensors, versions, versions). Each append adds one row and one column.
        self._grams: Matrix = np.reshape(squared_norms, (-1, 1, 1))

    @property
    def head(self) -> Weights:
        return self.versions[-1]

    def append(self, weights: Weights) -> None:
        self._grams = self._extend_grams(weights)[:, -HISTORY_LENGTH:, -HISTORY_LENGTH:]
        self.versions = (*self.versions, weights.copy())[-HISTORY_LENGTH:]

    def copy(self) -> Self:
        """Return an independent history that shares all arrays with this one."""
        return copy.copy(self)

    def compute_anchor(self) -> Weights:
        """Return the mean of the last `ANCHOR_LENGTH` versions, or of all if there are fewer."""
        return average_weights(self.versions[-ANCHOR_LENGTH:])

    def fit_versions(self, child: Weights) -> Matrix:
        """Return the mixture of versions nearest to `child`, with shape (tensors, versions).

        Each tensor is fitted separately, so that mixing old versions with a different coefficient
        per layer leaves no residual either.
        """
        # The versions are too nearly parallel to solve for. The first version and the differences
        # of consecutive versions have the same span, and the last difference is the child's delta.
        size = len(self.versions) + 1
        basis = np.eye(size) - np.eye(size, k=-1)
        grams = basis @ self._extend_grams(child) @ basis.T
        norms = np.sqrt(np.einsum("tii->ti", grams)[:, :-1].clip(min=0))
        norms[norms == 0] = np.inf
        correlations = grams[:, :-1, :-1] / norms[:, :, None] / norms[:, None, :]
        inverses = np.linalg.pinv(correlations, rcond=_EIGENVALUE_CUTOFF, hermitian=True)
        solutions = np.einsum("tij,tj->ti", inverses, grams[:, :-1, -1] / norms) / norms
        coefficients: Matrix = solutions @ basis[:-1, :-1]
        coefficients[:, -1] += 1
        return coefficients

    def _extend_grams(self, child: Weights) -> Matrix:
        """Return the Gram matrices of the versions and `child`, from products with its delta."""
        products = np.zeros((len(self._grams), len(self.versions) + 1))
        for row, tensor_slice in zip(
            products, child.manifest.parameter_slices.values(), strict=True
        ):
            for chunk in split_slice(tensor_slice):
                delta = child.parameters[chunk] - self.head.parameters[chunk]
                row[:-1] += [delta @ version.parameters[chunk] for version in self.versions]
                row[-1] += delta @ delta
        grams = np.pad(self._grams, ((0, 0), (0, 1), (0, 1)), mode="edge")
        grams[:, -1, :-1] += products[:, :-1]
        grams[:, :-1, -1] += products[:, :-1]
        grams[:, -1, -1] += 2 * products[:, -2] + products[:, -1]
        return grams


def split_slice(tensor_slice: slice) -> list[slice]:
    """Return consecutive slices that each fit in a core's cache."""
    return [
        slice(start, min(start + _CHUNK_SIZE, tensor_slice.stop))
        for start in range(tensor_slice.start, tensor_slice.stop, _CHUNK_SIZE)
    ]
