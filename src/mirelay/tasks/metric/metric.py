"""A Kronecker-factored inner product on all trained parameters of a model."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch import Tensor
from torch.utils.dlpack import from_dlpack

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
        matrix = tensor.reshape(get_matrix_shape(tensor.shape))
        matrix = self.columns.multiply_matrix(self.rows.multiply_matrix(matrix, power, 0), power, 1)
        return matrix.mul_(self.scale**-power).reshape(tensor.shape)


@dataclass(frozen=True, eq=False)
class Metric:
    """Every vector has the layout of `Weights.parameters`. Buffers are not measured."""

    manifest: Manifest
    tensors: Mapping[str, TensorMetric]

    def multiply_vector(self, vector: FloatArray | Tensor, power: float) -> Tensor:
        """A `power` of 0.5 whitens a delta, -0.5 reverses that, and -1 preconditions a gradient."""
        source, result = from_dlpack(vector), torch.empty(len(vector))
        for spec in self.manifest.get_specs(TensorRole.PARAMETER):
            span = self.manifest.parameter_slices[spec.name]
            tensor = source[span].view(spec.shape)
            result[span] = self.tensors[spec.name].multiply_tensor(tensor, power).flatten()
        return result

    def whiten_delta(self, parent: Weights, child: Weights) -> Tensor:
        """Return a vector whose Euclidean norm and inner products are those of this metric."""
        return self.multiply_vector(child.parameters - parent.parameters, 0.5)

    def compute_delta_norm(self, parent: Weights, child: Weights) -> float:
        # Unlike `vector_norm`, `sum` accumulates pairwise.
        return math.sqrt(float(self.whiten_delta(parent, child).square_().sum()))


def create_euclidean_metric(manifest: Manifest) -> Metric:
    """Return the metric of a network whose ledger names no metric blob."""
    return Metric(manifest, dict.fromkeys(manifest.parameter_slices, TensorMetric()))
