"""Measures a metric from the covariances of a task's gradients. It needs no layer types."""

import functools
import math
import statistics

import numpy as np
import torch
from torch import Tensor, nn

from mirelay.tasks.metric.covariance import CovarianceSum, select_max_dense_size
from mirelay.tasks.metric.metric import Metric, TensorMetric, get_matrix_shape
from mirelay.tasks.metric.settings import DEFAULT_METRIC_SETTINGS, MetricSettings
from mirelay.tasks.task import Batch, Dataset, Indices, Task, TaskError
from mirelay.tasks.training.gradients import compute_gradients
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import Weights

METRIC_EXAMPLE_COUNT = 1024

_MAX_BATCH_SIZE = 16
# One gradient of a wide matrix is many samples of both covariances, and is costly to add.
_MIN_WIDE_SIZE, _WIDE_GRADIENT_COUNT = 128, 16
_MAX_VECTOR_RANK = 8  # Each batch gives a vector's covariance only one sample.


def measure_metric(
    runner: ModelRunner,
    weights: Weights,
    dataset: Dataset,
    indices: Indices,
    settings: MetricSettings = DEFAULT_METRIC_SETTINGS,
) -> Metric:
    """Run one forward and one backward pass over the examples at `indices`."""
    sums, tensors, variances, sensitivities = _GradientSums(runner.task, weights), {}, {}, {}
    batch_count = math.ceil(len(indices) / min(runner.task.recipe.batch_size, _MAX_BATCH_SIZE))
    batches = map(dataset.load_batch, np.array_split(indices, batch_count))
    runner.map_batches(weights, batches, functools.partial(sums.add_batch, batch_count))
    if not sums.finite_count:
        raise TaskError("cannot measure a metric: the gradient of each batch is not finite")
    for name, shape in sums.shapes.items():
        row_sum, column_sum = sums.covariances.pop(name)
        if not math.isfinite(trace := row_sum.compute_trace()):
            raise TaskError(f"cannot measure a metric: the gradient of {name!r} is not finite")
        if min(trace, column_sum.compute_trace()) < 1e-30:
            continue
        strengths = [settings.output_strength, settings.input_strength]
        if name in sums.transposed_names:
            strengths.reverse()
        rank = settings.rank if min(shape) > 1 else _MAX_VECTOR_RANK
        rows, row_share = row_sum.create_factor(strengths[0], rank)
        columns, column_share = column_sum.create_factor(strengths[1], rank)
        tensors[name] = TensorMetric(rows, columns)
        variances[name] = trace * row_share * column_share / (len(indices) * math.prod(shape))
        values = weights.parameters[weights.manifest.parameter_slices[name]]
        if min(shape) > 1 and values.any():
            sensitivities[name] = math.sqrt(float(np.square(values).mean()) * variances[name])
    scales = _compute_scales(variances, sensitivities)
    default = TensorMetric(scale=statistics.median(scales.values() or [1.0]))
    tensors = {name: item._replace(scale=scales[name]) for name, item in tensors.items()}
    return Metric(weights.manifest, dict.fromkeys(sums.shapes, default) | tensors)


class _GradientSums:
    def __init__(self, task: Task, weights: Weights) -> None:
        specs = weights.manifest.get_specs(TensorRole.PARAMETER)
        self.shapes = {spec.name: get_matrix_shape(spec.shape) for spec in specs}
        limit = select_max_dense_size([size for shape in self.shapes.values() for size in shape])
        self.covariances = {
            name: [CovarianceSum(size, limit) for size in shape]
            for name, shape in self.shapes.items()
        }
        self.transposed_names: list[str] = []
        self.finite_count = 0  # Of the batches. The others are omitted.
        self._task, self._generator = task, torch.Generator().manual_seed(0)
        self._pending: dict[str, Tensor] = {}
        self._added_count = 0

    def add_batch(self, batch_count: int, model: nn.Module, batch: Batch) -> None:
        self.transposed_names = _list_transposed_weights(model)

        def compute_loss() -> Tensor:
            losses = self._task.compute_losses(model, batch, self._generator)
            # With random signs, the products of different examples' gradients have a mean of 0.
            signs = torch.randn(len(losses), generator=self._generator).sign()
            return (losses * signs.to(losses)).sum()

        gradients = compute_gradients(model, self.shapes, compute_loss)
        if all(item.sum().isfinite() for item in gradients):
            self.finite_count += 1
        else:
            gradients = [torch.zeros_like(item) for item in gradients]
        self._added_count += 1
        is_group_end = self._added_count * _WIDE_GRADIENT_COUNT % batch_count < _WIDE_GRADIENT_COUNT
        for (name, shape), gradient in zip(self.shapes.items(), gradients, strict=True):
            matrix = gradient.reshape(shape) + self._pending.pop(name, 0)
            if is_group_end or min(shape) < _MIN_WIDE_SIZE:
                self.covariances[name][0].add_rows(matrix.T)
                self.covariances[name][1].add_rows(matrix)
            else:
                self._pending[name] = matrix


def _compute_scales(
    variances: dict[str, float], sensitivities: dict[str, float]
) -> dict[str, float]:
    """A step changes each nonzero matrix by the same share of its norm.

    Such a matrix has a sensitivity, which is the RMS of its values times that of its whitened
    gradient. Other tensors take the median, but no larger scale than any matrix, because a
    gradient may be only rounding noise, like that of an attention key's bias.
    """
    typical = statistics.median(sensitivities.values() or [1.0])
    scales = {name: sensitivities.get(name, typical) / item for name, item in variances.items()}
    max_scale = max((scales[name] for name in sensitivities), default=math.inf)
    return {name: min(scale, max_scale) for name, scale in scales.items()}


def _list_transposed_weights(model: nn.Module) -> list[str]:
    """Return the matrices with a row for each input. `Conv1D` is GPT-2's linear layer."""
    return [
        f"{name}.weight"
        for name, module in model.named_modules()
        if type(module).__name__ == "Conv1D"
    ]
