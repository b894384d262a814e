"""Measures a metric from the covariances of a task's gradients. It needs no layer types."""

import math
import statistics

import numpy as np
import torch
from torch import nn

from mirelay.tasks.metric.covariance import CovarianceSum
from mirelay.tasks.metric.metric import Metric, TensorMetric, get_matrix_shape
from mirelay.tasks.metric.settings import DEFAULT_METRIC_SETTINGS, MetricSettings
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Batch, Dataset, Indices, TaskError
from mirelay.weights.manifest import TensorRole
from mirelay.weights.model_weights import Weights

_MAX_BATCH_SIZE = 16
_MAX_VECTOR_RANK = 8  # Each batch gives a vector's covariance only one sample.


def measure_metric(
    runner: ModelRunner,
    weights: Weights,
    dataset: Dataset,
    indices: Indices,
    settings: MetricSettings = DEFAULT_METRIC_SETTINGS,
) -> Metric:
    """Run one forward and one backward pass over the examples at `indices`."""
    specs = weights.manifest.get_specs(TensorRole.PARAMETER)
    shapes = {spec.name: get_matrix_shape(spec.shape) for spec in specs}
    sums = {name: [CovarianceSum(size) for size in shape] for name, shape in shapes.items()}
    generator, transposed_names = torch.Generator().manual_seed(0), set[str]()

    def add_batch(model: nn.Module, batch: Batch) -> None:
        transposed_names.update(_list_transposed_weights(model))
        with torch.enable_grad():
            losses = runner.task.compute_losses(model, batch, generator)
            # With random signs, the products of different examples' gradients have a mean of 0.
            loss = (losses * torch.randn(len(losses), generator=generator).sign().to(losses)).sum()
        parameters = [model.get_parameter(name) for name in shapes]
        gradients = torch.autograd.grad(loss, parameters, materialize_grads=True)
        for (name, shape), gradient in zip(shapes.items(), gradients, strict=True):
            sums[name][0].add_rows(gradient.reshape(shape).T)
            sums[name][1].add_rows(gradient.reshape(shape))

    batch_count = math.ceil(len(indices) / min(runner.task.recipe.batch_size, _MAX_BATCH_SIZE))
    batches = map(dataset.load_batch, np.array_split(indices, batch_count))
    runner.map_batches(weights, batches, add_batch)

    tensors, variances, sensitivities = {}, {}, {}
    for name, shape in shapes.items():
        row_sum, column_sum = sums.pop(name)
        if not math.isfinite(trace := row_sum.compute_trace()):
            raise TaskError(f"cannot measure a metric: the gradient of {name!r} is not finite")
        if min(trace, column_sum.compute_trace()) < 1e-30:
            continue
        strengths = [settings.output_strength, settings.input_strength]
        if name in transposed_names:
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
    return Metric(weights.manifest, dict.fromkeys(shapes, default) | tensors)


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
