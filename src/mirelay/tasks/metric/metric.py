"""A Kronecker-factored inner product on all trained parameters of a model."""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch import Tensor
from torch.utils.dlpack import from_dlpack

from mirelay.tasks.compute.cpu_kernels import multiply_matrices
from mirelay.tasks.metric.factor import IDENTITY_FACTOR, Factor
from mirelay.weights.manifest import Manifest, TensorRole
from mirelay.weights.model_weights import FloatArray, Weights


def get_matrix_shape(shape: tuple[int, ...]) -> tuple[int, int]:
    return math.prod(shape[:1]), math.prod(shape[1:])


class TensorMetric(NamedTuple):
    """The squared norm of a delta D, as a matrix, is `trace(D' rows D columns) / scale`."""

    rows: Factor = IDENTITY_FACTOR
    columns: Factor = IDENTITY_FACTOR
    scale: float = 1.0

    def multiply_tensor(
        self, tensor: Tensor, power: float, addend: tuple[Tensor, Tensor] | None = None
    ) -> Tensor:
        """For a negative `power` the terms cancel, which needs float32.

        The terms of both bases are one product, so only the result is as large as `tensor`.
        It includes `addend[0] @ addend[1].T`.
        """
        matrix, factor = self._apply_tails(tensor, power)
        row_basis, row_gains = self.rows.get_terms(power, tensor.device)
        column_basis, column_gains = self.columns.get_terms(power, tensor.device)
        lefts, rights = [], []
        if len(row_gains):
            lefts.append(row_basis * (factor * row_gains))
            rights.append(multiply_matrices(row_basis.T, matrix))
        if len(column_gains):
            projection = multiply_matrices(matrix, column_basis).mul_(factor)
            if lefts:
                projection += multiply_matrices(
                    lefts[0], multiply_matrices(rights[0], column_basis)
                )
            lefts.append(projection * column_gains)
            rights.append(column_basis.T)
        if addend is not None:
            lefts.append(addend[0])
            rights.append(addend[1].T)
        if not lefts:
            return (factor * matrix).reshape(tensor.shape)
        result = multiply_matrices(torch.cat(lefts, dim=1), torch.cat(rights))
        return result.add_(matrix, alpha=factor).reshape(tensor.shape)

    def compute_squared_norm(self, tensor: Tensor) -> float:
        """Sum the projections on both bases, which takes half the products of whitening."""
        matrix, factor = self._apply_tails(tensor, 0.5)
        row_basis, row_gains = self.rows.get_terms(1, tensor.device)
        column_basis, column_gains = self.columns.get_terms(1, tensor.device)

        def measure_rows(rows: Tensor) -> Tensor:
            squares: Tensor = torch.linalg.vector_norm(rows, dim=1).square()
            if len(column_gains):
                squares += multiply_matrices(rows, column_basis).square() @ column_gains
            return squares

        total = measure_rows(matrix).sum()
        if len(row_gains):
            total += measure_rows(multiply_matrices(row_basis.T, matrix)) @ row_gains
        return factor**2 * float(total.clamp(min=0))

    def _apply_tails(self, tensor: Tensor, power: float) -> tuple[Tensor, float]:
        """Return a matrix and its factor. Only diagonal tails need a pass over `tensor`."""
        matrix, factor = tensor.reshape(get_matrix_shape(tensor.shape)), self.scale**-power
        for tails in (self.rows.tails[:, None], self.columns.tails):
            if len(tails) == 1:
                factor *= float(tails**power)
            else:
                matrix = matrix * tails.to(tensor.device) ** power
        return matrix, factor


_EUCLIDEAN_TENSOR_METRIC = TensorMetric()


@dataclass(frozen=True, eq=False)
class Metric:
    """Every vector has the layout of `Weights.parameters`. Buffers are not measured."""

    manifest: Manifest
    tensors: Mapping[str, TensorMetric]

    @property
    def is_euclidean(self) -> bool:
        """Whether it comes from `create_euclidean_metric`, and not from a measurement."""
        return all(item is _EUCLIDEAN_TENSOR_METRIC for item in self.tensors.values())

    def multiply_vector(self, vector: FloatArray | Tensor, power: float) -> Tensor:
        """A `power` of 0.5 whitens a delta, -0.5 reverses that, and -1 preconditions a gradient."""
        source, result = from_dlpack(vector), torch.empty(len(vector))
        for spec in self.manifest.get_specs(TensorRole.PARAMETER):
            span = self.manifest.parameter_slices[spec.name]
            tensor = source[span].view(spec.shape)
            result[span] = self.tensors[spec.name].multiply_tensor(tensor, power).flatten()
        return result

    def compute_delta_norm(
        self, parent: Weights, child: Weights, names: Iterable[str] | None = None
    ) -> float:
        """The delta of one tensor at a time stays in the cache, and needs no new pages."""
        start, end = from_dlpack(parent.parameters), from_dlpack(child.parameters)
        return self._compute_norm(lambda span: end[span] - start[span], names)

    def compute_norm(self, vector: Tensor) -> float:
        return self._compute_norm(lambda span: vector[span])

    def _compute_norm(
        self, read_values: Callable[[slice], Tensor], names: Iterable[str] | None = None
    ) -> float:
        spans = self.manifest.parameter_slices
        selected_names = set(spans if names is None else names)
        squares = (
            self.tensors[spec.name].compute_squared_norm(
                read_values(spans[spec.name]).view(spec.shape)
            )
            for spec in self.manifest.get_specs(TensorRole.PARAMETER)
            if spec.name in selected_names
        )
        return math.sqrt(sum(squares))


def create_euclidean_metric(manifest: Manifest) -> Metric:
    """Return the metric of a network whose ledger names no metric blob."""
    return Metric(manifest, dict.fromkeys(manifest.parameter_slices, _EUCLIDEAN_TENSOR_METRIC))
