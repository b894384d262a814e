"""One side of a tensor's metric: a symmetric positive definite matrix in low-rank form."""

from dataclasses import dataclass
from functools import cached_property

import torch
from torch import Tensor


def orthonormalize_columns(matrix: Tensor) -> Tensor:
    """Return the nearest such matrix. `qr` takes seconds if threads outnumber the free cores."""
    matrix = matrix.double()
    values, vectors = torch.linalg.eigh((matrix.T @ matrix).nan_to_num(posinf=0, neginf=0))
    values = values.clamp(min=1e-14 * values[-1:] + 1e-200)
    inverse_root: Tensor = vectors * values.rsqrt() @ vectors.T
    return (matrix @ inverse_root).float()


@dataclass(frozen=True, eq=False)
class Factor:
    vectors: Tensor
    """The leading eigenvectors as float16 columns."""
    values: Tensor
    tails: Tensor
    """The one eigenvalue of all other directions. Without `vectors`, it may be a diagonal."""

    @cached_property
    def _basis(self) -> Tensor:
        # Rounded vectors are not orthonormal, which could make an inverse indefinite.
        return orthonormalize_columns(self.vectors)

    def get_terms(self, power: float, device: torch.device) -> tuple[Tensor, Tensor, Tensor]:
        """Return the terms of this factor's `power`: `tails * (I + basis gains basis')`."""
        tails = self.tails.to(device)
        if not len(self.values):
            return tails**power, self.vectors.to(tails), self.values.to(device)
        return tails**power, self._basis.to(device), (self.values.to(device) / tails) ** power - 1


def create_diagonal_factor(diagonal: Tensor) -> Factor:
    return Factor(torch.empty(0, 0, dtype=torch.float16), torch.empty(0), diagonal)


IDENTITY_FACTOR = create_diagonal_factor(torch.ones(1))
