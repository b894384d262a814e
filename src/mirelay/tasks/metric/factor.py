"""One side of a tensor's metric: a symmetric positive definite matrix in low-rank form."""

from dataclasses import dataclass, field

import torch
from torch import Tensor

from mirelay.tasks.compute.cpu_kernels import multiply_matrices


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
    _basis: Tensor = field(init=False, repr=False)

    def __post_init__(self) -> None:
        # Rounded vectors are not orthonormal, which could make an inverse indefinite.
        basis = orthonormalize_columns(self.vectors) if len(self.values) else self.vectors.float()
        object.__setattr__(self, "_basis", basis)  # The first use can be in a slot.

    def get_terms(self, power: float, device: torch.device) -> tuple[Tensor, Tensor]:
        """This factor's `power` is `tails**power * (I + basis gains basis')`. Return those two."""
        gains = (self.values / self.tails) ** power - 1 if len(self.values) else self.values
        return self._basis.to(device), gains.to(device)

    def multiply_columns(self, columns: Tensor, power: float) -> Tensor:
        basis, gains = self.get_terms(power, columns.device)
        if len(gains):
            coordinates = multiply_matrices(columns.T, basis) * gains
            columns = columns + multiply_matrices(basis, coordinates.T)
        return self.tails.to(columns.device)[:, None] ** power * columns


def create_diagonal_factor(diagonal: Tensor) -> Factor:
    return Factor(torch.empty(0, 0, dtype=torch.float16), torch.empty(0), diagonal)


IDENTITY_FACTOR = create_diagonal_factor(torch.ones(1))
