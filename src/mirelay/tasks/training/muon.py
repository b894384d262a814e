"""Muon: momentum whose update of each weight matrix is nearly orthogonal.

`torch.optim.Muon` accepts neither convolution kernels nor whitening, and iterates in bfloat16 even
on a processor that emulates it. Its cost per parameter also grows with the width of a matrix, so
a wide one has only its largest singular values equalized here (journal/wide-muon.md).
"""

import math

import torch
from torch import Tensor
from torch.nn import functional
from torch.optim import Optimizer

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.metric.factor import orthonormalize_columns

MOMENTUM = 0.8
MAX_ORTHOGONALIZED_RANK = 256  # A matrix is wide if both of its dimensions are larger.

_UPDATE_RMS = 0.2  # About that of AdamW.
_NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.7750, 2.0315)
_ITERATION_COUNT = 3
_WHITENED_ITERATION_COUNT = 2
_CLIPPED_RANK = 64
_MIN_EIGENVALUE_RATIO = 1e-5  # Stronger clipping would amplify the rounding errors of bfloat16.
_MIN_NORM = 1e-30


class Muon(Optimizer):
    def __init__(
        self, matrices: list[Tensor], whitening_factors: dict[Tensor, Tensor], backend: Backend
    ) -> None:
        """A matrix takes its entry out of `whitening_factors` at its first update."""
        super().__init__([{"params": matrices}], {"lr": 1.0})
        self._whitening_factors, self._backend = whitening_factors, backend
        self._dtype = getattr(torch, backend.precision)

    @torch.no_grad()
    def step(self, closure: None = None) -> None:  # type: ignore[override]
        (group,) = self.param_groups
        for matrix in group["params"]:
            if matrix.grad is not None:
                self._update_matrix(matrix, matrix.grad, group["lr"])

    def _update_matrix(self, matrix: Tensor, gradient: Tensor, rate: float) -> None:
        state, update = self.state[matrix], gradient.flatten(1).to(self._dtype)
        if not state:
            state["momentum"] = torch.zeros_like(update)
            if matrix in self._whitening_factors:
                state["factor"] = self._whitening_factors.pop(matrix).to(self._dtype)
        update.lerp_(state["momentum"].lerp_(update, 1 - MOMENTUM), MOMENTUM)
        with self._backend.use_kernels():
            if min(update.shape) > MAX_ORTHOGONALIZED_RANK:
                state["vectors"] = clip_singular_values(update, _CLIPPED_RANK, state.get("vectors"))
            elif (factor := state.get("factor")) is None:
                update = orthogonalize_matrix(update)
            else:
                update = orthogonalize_matrix(
                    _multiply(update, factor.T), _WHITENED_ITERATION_COUNT
                )
        update = gradient.copy_(update.view_as(gradient))
        norm = torch.linalg.vector_norm(update).clamp(min=_MIN_NORM)
        matrix.addcdiv_(update, norm, value=-rate * _UPDATE_RMS * math.sqrt(matrix.numel()))


def orthogonalize_matrix(matrix: Tensor, iteration_count: int = _ITERATION_COUNT) -> Tensor:
    """Move the larger singular values close to 1, and amplify the others."""
    is_tall = matrix.shape[0] > matrix.shape[1]
    linear, cubic, quintic = _NEWTON_SCHULZ_COEFFICIENTS
    matrix = matrix / torch.linalg.vector_norm(matrix).clamp(min=_MIN_NORM)
    for index in range(iteration_count):
        gram = _multiply(matrix.T, matrix) if is_tall else _multiply(matrix, matrix.T)
        if index == 0:
            # This bounds the squared spectral norm more tightly than the norm of `matrix` does.
            bound = torch.linalg.vector_norm(gram).clamp(min=_MIN_NORM)
            gram /= bound
        polynomial = _multiply(gram, gram.T).mul_(quintic).add_(gram, alpha=cubic)
        polynomial.diagonal().add_(linear)
        if index == 0:
            polynomial /= bound.sqrt()
        matrix = _multiply(matrix, polynomial.T) if is_tall else _multiply(polynomial, matrix)
    return matrix


def clip_singular_values(matrix: Tensor, rank: int, right_vectors: Tensor | None = None) -> Tensor:
    """Lower the `rank` largest singular values to the smallest of them, in place.

    Each call runs one subspace iteration. Pass its result as `right_vectors` to the next call.
    """
    is_tall = matrix.shape[0] > matrix.shape[1]
    rows = matrix.T if is_tall else matrix
    if right_vectors is None:
        right_vectors = rows[:: len(rows) // rank][:rank].contiguous()
    # MPS lacks both decompositions, so they run on the CPU. `eigh` raises an error for NaN.
    basis = orthonormalize_columns(_multiply(rows, right_vectors.T).cpu()).to(matrix)
    projection = _multiply(basis.T, rows).float()
    values, rotation, limit = decompose_projection(projection, min_share=0)
    excess = basis @ (rotation * (1 - limit / values).clamp(min=0) @ rotation.T).to(matrix)
    right_vectors = _multiply((rotation / values).T.flip(0).to(projection), projection)
    projection = projection.to(matrix)
    matrix.addmm_(*((projection.T, excess.T) if is_tall else (excess, projection)), alpha=-1)
    return right_vectors.to(matrix)


def decompose_projection(projection: Tensor, min_share: float) -> tuple[Tensor, Tensor, Tensor]:
    """Return the ascending singular values, the left vectors, and the limit of the clipping.

    That is the smallest value, but at least about `min_share` of the largest.
    """
    gram = _multiply(projection, projection.T).cpu().nan_to_num(posinf=0, neginf=0)
    # A matrix of low rank has subnormal entries here, on which `eigh` fails in float32.
    eigenvalues, rotation = (item.float() for item in torch.linalg.eigh(gram.double()))
    values = eigenvalues.clamp(min=_MIN_EIGENVALUE_RATIO * eigenvalues[-1] + _MIN_NORM).sqrt()
    limit = values[0].maximum(min_share * values[-1] * (values / values[-1]).norm(4))
    return values, rotation, limit


def _multiply(left: Tensor, right: Tensor) -> Tensor:
    """In float32, a backend has a faster kernel only for `linear`."""
    return left @ right if left.dtype is torch.bfloat16 else functional.linear(left, right.T)
