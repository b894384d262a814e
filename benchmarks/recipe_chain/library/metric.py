"""A Kronecker-factored metric on the weights of linear layers (journal/preconditioned-recipe.md).

The squared norm of a matrix's delta D is `trace(D' G D A) / scale`. A and G are the damped
covariances of the layer's inputs and of the loss gradients at its outputs.
"""

import functools
import math
from collections.abc import Mapping
from contextlib import ExitStack
from typing import Annotated, NamedTuple, TypeAlias

import msgspec
import torch
from torch import Tensor, nn

from benchmarks.recipe_chain.library.covariance import CovarianceFactor
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Batch, Dataset, Indices, TaskError
from mirelay.weights.model_weights import Weights

_Count = Annotated[int, msgspec.Meta(ge=1)]
_Strength = Annotated[float, msgspec.Meta(ge=0)]


class MetricSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    input_strength: _Strength = 3.0
    output_strength: _Strength = 3.0
    rank: _Count | None = None
    max_block_size: _Count | None = None


class LayerMetric(NamedTuple):
    outputs: CovarianceFactor
    inputs: CovarianceFactor
    scale: float

    def multiply_matrix(self, matrix: Tensor, power: float) -> Tensor:
        """A `power` of -1 preconditions a gradient, and 0.5 whitens a delta."""
        matrix = self.outputs.multiply_rows(matrix.T.contiguous(), power).T.contiguous()
        return self.inputs.multiply_rows(matrix, power).mul_(self.scale**-power)


Metric: TypeAlias = Mapping[str, LayerMetric]
"""By tensor name. A turn must not change a parameter that has no entry."""


def measure_metric(
    runner: ModelRunner,
    weights: Weights,
    dataset: Dataset,
    indices: Indices,
    settings: MetricSettings,
) -> Metric:
    """Run one forward and one backward pass over the examples at `indices`."""
    sums: dict[str, tuple[Tensor, Tensor]] = {}
    generator = torch.Generator().manual_seed(0)

    def add_batch(model: nn.Module, batch: Batch) -> None:
        calls: list[tuple[str, Tensor, Tensor]] = []

        def record_call(name: str, _: nn.Module, inputs: tuple[Tensor], output: Tensor) -> Tensor:
            calls.append((name, inputs[0].detach(), output))
            return output.clone()  # The next layer may modify it in place.

        with ExitStack() as hooks, torch.enable_grad():
            for name, layer in _find_trained_layers(model).items():
                hook = functools.partial(record_call, name)
                hooks.enter_context(layer.register_forward_hook(hook))
            loss = runner.task.compute_losses(model, batch, generator).sum()
        if not calls:
            raise TaskError("a metric requires a model that calls a trainable nn.Linear")
        gradients = torch.autograd.grad(loss, [call[2] for call in calls], materialize_grads=True)
        for (name, inputs, _), gradient in zip(calls, gradients, strict=True):
            # An input matters in proportion to the gradient that it is multiplied with.
            weighted = inputs * torch.linalg.vector_norm(gradient, dim=-1, keepdim=True)
            output_sum, input_sum = sums.get(name, (0, 0))
            sums[name] = (
                _compute_gram(gradient).add_(output_sum),
                _compute_gram(weighted).add_(input_sum),
            )

    runner.map_batches(weights, runner.load_batches(dataset, indices), add_batch)
    tensors, metric = weights.get_tensors(), {}
    create_factor = functools.partial(
        CovarianceFactor, rank=settings.rank, max_block_size=settings.max_block_size
    )
    for name, (output_sum, input_sum) in sums.items():
        weight_norm = math.sqrt(float((tensors[name] ** 2).sum()))
        gradient_norm = math.sqrt(float(input_sum.trace()))
        if not 0 < weight_norm * gradient_norm < math.inf:
            raise TaskError(
                f"{name!r} has {weight_norm=:g} and {gradient_norm=:g}; "
                "a metric requires positive finite values"
            )
        outputs = create_factor(output_sum / len(indices), settings.output_strength)
        inputs = create_factor(input_sum / output_sum.trace(), settings.input_strength)
        scale = weight_norm / math.sqrt(outputs.whitened_trace * inputs.whitened_trace)
        metric[name] = LayerMetric(outputs, inputs, scale)
    return metric


def whiten_delta(metric: Metric, parent: Weights, child: Weights) -> Tensor:
    """Return a vector whose Euclidean norms and inner products are those of the metric."""
    before, after = parent.get_tensors(), child.get_tensors()
    parts = [
        layer.multiply_matrix(torch.from_numpy(after[name] - before[name]), 0.5).flatten()
        for name, layer in metric.items()
    ]
    return torch.cat(parts)


def _find_trained_layers(model: nn.Module) -> dict[str, nn.Linear]:
    names: dict[Tensor, str] = {
        item: name for name, item in model.named_parameters() if item.requires_grad
    }
    # A weight that is tied to an earlier module, such as an embedding, has that module's name.
    return {
        names[layer.weight]: layer
        for name, layer in model.named_modules()
        if isinstance(layer, nn.Linear) and names.get(layer.weight) == f"{name}.weight".lstrip(".")
    }


def _compute_gram(tensor: Tensor) -> Tensor:
    rows = tensor.reshape(-1, tensor.shape[-1])
    return (rows.T @ rows).float().cpu()
