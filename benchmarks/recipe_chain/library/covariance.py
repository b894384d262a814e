"""A damped covariance matrix in full, block-diagonal or low-rank form."""

import math

import torch
from torch import Tensor

_OVERSAMPLING_COUNT = 16
_POWER_ITERATION_COUNT = 3


class CovarianceFactor:
    """Approximates `I + strength * covariance / mean variance`.

    Each diagonal block keeps its `rank` largest eigenvalues, and replaces the others by their mean.
    The block size is the largest divisor of the dimension that is at most `max_block_size`.
    """

    def __init__(
        self,
        covariance: Tensor,
        strength: float,
        *,
        rank: int | None = None,
        max_block_size: int | None = None,
    ) -> None:
        variance, dimension = float(covariance.diagonal().mean()), len(covariance)
        if not 0 < variance < math.inf:
            raise ValueError(f"the mean variance is {variance}, expected a positive finite value")
        size = max(
            size for size in range(1, (max_block_size or dimension) + 1) if dimension % size == 0
        )
        starts, rank = range(0, dimension, size), min(rank or size, size)
        blocks = torch.stack([covariance[i : i + size, i : i + size] for i in starts]) / variance
        values, self._vectors = _compute_leading_eigenpairs(blocks, rank)
        tail_sums = blocks.diagonal(dim1=1, dim2=2).sum(dim=1) - values.sum(dim=1)
        tails = tail_sums.clamp(min=0)[:, None] / max(size - rank, 1)
        self._values, self._tails = 1 + strength * values, 1 + strength * tails
        traces = (values / self._values).sum() + (size - rank) * (tails / self._tails).sum()
        self.whitened_trace = variance * float(traces)
        """The trace of the covariance times the inverse of this factor."""
        self.value_count = len(blocks) * min((size + 1) * rank + 1, size * (size + 1) // 2)
        """The number of values that determine this factor."""
        self._dense_powers: dict[tuple[float, torch.dtype, torch.device], Tensor] = {}

    def multiply_rows(self, rows: Tensor, power: float) -> Tensor:
        """Return the matrix `rows` times this factor to the given `power`."""
        block_count, size, rank = self._vectors.shape
        parts = rows.reshape(-1, block_count, size).transpose(0, 1)
        tails = (self._tails**power)[:, None]
        gains = (self._values**power)[:, None] - tails
        if 2 * rank < size:
            # For a negative power the two terms nearly cancel, which needs float32.
            vectors = self._vectors.to(parts := parts.float())
            result = (parts @ vectors * gains.to(parts)) @ vectors.mT
            result.addcmul_(parts, tails.to(parts))
        else:
            if (key := (power, rows.dtype, rows.device)) not in self._dense_powers:
                dense = (self._vectors * gains) @ self._vectors.mT + tails * torch.eye(size)
                self._dense_powers[key] = dense.to(rows)
            result = parts @ self._dense_powers[key]
        return result.transpose(0, 1).flatten(1)


def _compute_leading_eigenpairs(blocks: Tensor, rank: int) -> tuple[Tensor, Tensor]:
    """Use randomized subspace iteration if `rank` is far below the size of a block."""
    if 4 * rank > blocks.shape[1]:
        values, vectors = torch.linalg.eigh(blocks)
        return values[:, -rank:].clamp(min=0), vectors[..., -rank:].contiguous()
    with torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(0)
        sample_count = min(rank + _OVERSAMPLING_COUNT, blocks.shape[1])
        vectors, values, _ = torch.svd_lowrank(blocks, sample_count, _POWER_ITERATION_COUNT)
    return values[:, :rank], vectors[..., :rank].contiguous()
