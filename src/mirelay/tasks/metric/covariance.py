"""Estimates one side of a tensor's metric from its gradients."""

import torch
from torch import Tensor

from mirelay.tasks.compute.cpu_kernels import multiply_matrices
from mirelay.tasks.metric.factor import Factor, create_diagonal_factor, orthonormalize_columns

# A larger covariance, such as a vocabulary's, keeps only its diagonal.
_MAX_DENSE_SIZE, _MAX_DENSE_VALUE_COUNT = 4096, 1 << 28
_OVERSAMPLING_COUNT = 16
_POWER_ITERATION_COUNT = 4
_EIGENVALUE_SHIFT = 0.01  # It preserves the rank of a basis. The mean eigenvalue is 1.


def select_max_dense_size(sizes: list[int]) -> int:
    """Bound the memory of all covariances together."""
    limit = _MAX_DENSE_SIZE
    while sum(size**2 for size in sizes if size <= limit) > _MAX_DENSE_VALUE_COUNT:
        limit //= 2
    return limit


class CovarianceSum:
    def __init__(self, size: int, max_dense_size: int = _MAX_DENSE_SIZE) -> None:
        self._sum = torch.zeros((size, size) if size <= max_dense_size else (size,))

    def add_rows(self, rows: Tensor) -> None:
        is_dense = self._sum.ndim == 2
        self._sum += (multiply_matrices(rows.T, rows) if is_dense else rows.square().sum(0)).cpu()

    def compute_trace(self) -> float:
        return float(self._sum.trace() if self._sum.ndim == 2 else self._sum.sum())

    def create_factor(self, strength: float, max_rank: int) -> tuple[Factor, float]:
        """Approximate `I + strength * covariance / mean variance`.

        Also return the share of the variance that remains after whitening with the factor.
        """
        size = len(self._sum)
        covariance = self._sum / (self.compute_trace() / size)
        if covariance.ndim == 1:
            spectrum, factor = covariance, create_diagonal_factor(1 + strength * covariance)
        else:
            rank = min(max_rank, size - 1)
            values, vectors = _compute_leading_eigenpairs(covariance, rank)
            tail = (size - values.sum(dim=0, keepdim=True)).clamp(min=0) / (size - rank)
            spectrum = torch.cat([values, tail.expand(size - rank)])
            factor = Factor(vectors.half(), 1 + strength * values, 1 + strength * tail)
        return factor, float((spectrum / (1 + strength * spectrum)).mean())


def _compute_leading_eigenpairs(matrix: Tensor, count: int) -> tuple[Tensor, Tensor]:
    """Use subspace iteration. `torch.svd_lowrank` would share a generator with other threads."""
    generator = torch.Generator().manual_seed(0)
    column_count = min(count + _OVERSAMPLING_COUNT, len(matrix))
    basis = torch.randn(len(matrix), column_count, generator=generator)
    for _ in range(_POWER_ITERATION_COUNT):
        basis = orthonormalize_columns(matrix @ basis + _EIGENVALUE_SHIFT * basis)
    values, vectors = torch.linalg.eigh((basis.T @ matrix @ basis).double())
    return values.flip(0)[:count].clamp(min=0).float(), basis @ vectors.flip(1)[:, :count].float()
