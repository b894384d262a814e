"""A Kronecker-factored inner product on all trained parameters of a model."""

import math
from collections.abc import Mapping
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

    def multiply_tensor(self, tensor: Tensor, power: float) -> Tensor:
        """For a negative `power` the terms cancel, which needs float32."""
        matrix = tensor.reshape(get_matrix_shape(tensor.shape))
        row_tails, row_basis, row_gains = self.rows.get_terms(power, tensor.device)
        column_tails, column_basis, column_gains = self.columns.get_terms(power, tensor.device)
        result: Tensor = matrix * (row_tails[:, None] * (column_tails * self.scale**-power))
        if len(row_gains):
            result += multiply_matrices(
                row_basis * row_gains, multiply_matrices(row_basis.T, result)
            )
        if len(column_gains):
            projection = multiply_matrices(result, column_basis)
            result += multiply_matrices(projection * column_gains, column_basis.T)
        return result.reshape(tensor.shape)

    def compute_squared_norm(self, tensor: Tensor) -> float:
        """Sum the projections on both bases, which takes half the products of whitening."""
        matrix = tensor.reshape(get_matrix_shape(tensor.shape))
        row_tails, row_basis, row_gains = self.rows.get_terms(1, tensor.device)
        column_tails, column_basis, column_gains = self.columns.get_terms(1, tensor.device)
        matrix = matrix * (row_tails[:, None] * (column_tails / self.scale)).sqrt()

        def measure_rows(rows: Tensor) -> Tensor:
            squares: Tensor = torch.linalg.vector_norm(rows, dim=1).square()
            if len(column_gains):
                squares += multiply_matrices(rows, column_basis).square() @ column_gains
            return squares

        total = measure_rows(matrix).sum()
        if len(row_gains):
            total += measure_rows(multiply_matrices(row_basis.T, matrix)) @ row_gains
        return float(total.clamp(min=0))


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

    def compute_delta_norm(self, parent: Weights, child: Weights) -> float:
        return self.compute_norm(from_dlpack(child.parameters) - from_dlpack(parent.parameters))

    def compute_norm(self, vector: Tensor) -> float:
        spans = self.manifest.parameter_slices
        squares = (
            self.tensors[spec.name].compute_squared_norm(vector[spans[spec.name]].view(spec.shape))
            for spec in self.manifest.get_specs(TensorRole.PARAMETER)
        )
        return math.sqrt(sum(squares))


def create_euclidean_metric(manifest: Manifest) -> Metric:
    """Return the metric of a network whose ledger names no metric blob."""
    return Metric(manifest, dict.fromkeys(manifest.parameter_slices, _EUCLIDEAN_TENSOR_METRIC))
