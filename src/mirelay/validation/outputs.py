"""Records the outputs of any task's model, and the gradient of the loss with respect to them.

The two arrays give the slope and the curvature of the loss between any two versions, whether the
outputs are logits or not. The backward pass covers only the loss function.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import chain, tee
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn import functional
from torch.utils._pytree import tree_map_only

from mirelay.tasks.format1_task import Format1Task
from mirelay.tasks.runner import Losses, ModelRunner
from mirelay.tasks.task import Batch, TaskError
from mirelay.validation.parameter_hook import ParameterHook
from mirelay.weights.model_weights import FloatArray, Weights

_MAX_COLUMN_COUNT = 512
_PRIORITY_FLOOR = 0.03  # Of the mean, so that every output can be sampled.


@dataclass(frozen=True)
class Outputs:
    """One row per example. The columns are all outputs, or a sample with weighted `gradients`."""

    losses: Losses
    values: FloatArray
    gradients: FloatArray
    is_finite: NDArray[np.bool_]
    """Where this is False, the rows of the other arrays are zero."""


class OutputRecorder:
    def __init__(self, runner: ModelRunner, random_generator: np.random.Generator) -> None:
        self._runner = runner
        self._random_generator = random_generator
        self._module_name: str | None = None
        self._column_samples: dict[int, tuple[Tensor, Tensor]] = {}

    def record_outputs(
        self, weights: Weights, keyed_batches: Iterable[tuple[int, Batch]]
    ) -> dict[int, Outputs]:
        """The key of a batch determines its random masks and its sample of the outputs."""
        key_items, batch_items = tee(keyed_batches)
        keys: list[int] = []

        def record_batch(model: nn.Module, batch: Batch) -> tuple[Tensor, Tensor, Tensor]:
            keys.append(key := next(key_items)[0])
            if self._module_name is None:
                self._module_name = self._find_output_module(model, batch)
            losses, outputs = self._run_model(model, self._module_name, batch, key)
            gradients = _differentiate(losses, outputs)
            pairs = [pair for pair in zip(outputs, gradients, strict=True) if pair[1] is not None]
            values, slopes = (_join_rows(items, len(losses)) for items in zip(*pairs, strict=True))
            return losses.detach(), *self._sample_columns(key, values, slopes)

        results = self._runner.map_batches(
            weights, (batch for _, batch in batch_items), record_batch
        )
        return {key: _create_outputs(*result) for key, result in zip(keys, results, strict=True)}

    def _find_output_module(self, model: nn.Module, batch: Batch) -> str:
        """Return the last module in whose output the loss is nonlinear, usually the whole model.

        For a task of format 1 without such a module, return the name of a parameter.
        """
        names: list[str] = []
        module_names = {module: name for name, module in model.named_modules()}
        handles = [
            module.register_forward_hook(lambda module, *_: names.append(module_names[module]))
            for module in module_names
        ]
        try:
            self._runner.task.compute_losses(model, batch, torch.Generator())
        finally:
            for handle in handles:
                handle.remove()
        for name in chain(dict.fromkeys(reversed(names)), self._trace_parameters(model, batch)):
            losses, outputs = self._run_model(model, name, batch, 0)
            if losses.requires_grad and any(
                gradient is not None and gradient.requires_grad
                for gradient in _differentiate(losses, outputs, create_graph=True)
            ):
                return name
        raise TaskError(
            "the task cannot be validated: the result of compute_losses is not differentiable "
            "with respect to the output of any module of the model"
        )

    def _trace_parameters(self, model: nn.Module, batch: Batch) -> Iterator[str]:
        """Yield the parameters that a task of format 1 applies to `batch`, the last one first."""
        names: list[str] = []

        def record_name(name: str, result: Tensor) -> Tensor:
            names.append(name)
            return result

        if isinstance(self._runner.task, Format1Task):
            with ParameterHook(model, record_name):
                self._runner.task.compute_losses(model, batch, torch.Generator())
        yield from dict.fromkeys(reversed(names))

    def _run_model(
        self, model: nn.Module, module_name: str, batch: Batch, seed: int
    ) -> tuple[Tensor, list[Tensor]]:
        """Return the losses, with a graph that starts at the outputs of the module."""
        outputs: list[Tensor] = []

        def track_tensor(tensor: Tensor) -> Tensor:
            if not tensor.is_floating_point():
                return tensor
            outputs.append(tensor.detach().requires_grad_())
            return outputs[-1].clone()  # The task may modify it in place.

        def track_output(module: nn.Module, inputs: Any, output: Any) -> Any:
            torch.set_grad_enabled(True)
            return tree_map_only(Tensor, track_tensor, output)

        def track_result(name: str, result: Tensor) -> Any:
            return track_output(model, (), result) if name == module_name else result

        with (
            torch.no_grad(),
            model.get_submodule(module_name).register_forward_hook(track_output)
            if module_name in dict(model.named_modules())
            else ParameterHook(model, track_result),
        ):
            generator = torch.Generator().manual_seed(seed)
            return self._runner.task.compute_losses(model, batch, generator), outputs

    def _sample_columns(self, key: int, values: Tensor, gradients: Tensor) -> tuple[Tensor, Tensor]:
        """Priority sampling (Duffield, Lund and Thorup, 2007), by the first version's gradients.

        It keeps the logits of the true and the likely tokens, and sums stay unbiased.
        """
        if values.shape[1] <= _MAX_COLUMN_COUNT:
            return values, gradients
        if key not in self._column_samples:
            sizes = gradients.abs().nan_to_num(0, 0).cpu()
            sizes += _PRIORITY_FLOOR * sizes.mean() + torch.finfo().tiny
            uniforms = 1 - self._random_generator.random(tuple(sizes.shape), np.float32)
            priorities, columns = (sizes / torch.from_numpy(uniforms)).topk(_MAX_COLUMN_COUNT + 1)
            columns = columns[:, :-1]
            factors = (priorities[:, -1:] / sizes.gather(1, columns)).clamp(min=1)
            self._column_samples[key] = columns.to(values.device), factors.to(values.device)
        columns, factors = self._column_samples[key]
        return values.gather(1, columns), gradients.gather(1, columns) * factors


def _create_outputs(losses: Tensor, values: Tensor, gradients: Tensor) -> Outputs:
    mask = losses.isfinite() & (values.isfinite() & gradients.isfinite()).all(dim=1)
    values, gradients = (tensor.where(mask[:, None], 0) for tensor in (values, gradients))
    return Outputs(
        *(item.numpy() for item in (losses.double().where(mask, 0), values, gradients, mask))
    )


def _differentiate(losses: Tensor, outputs: list[Tensor], create_graph: bool = False) -> Any:
    return torch.autograd.grad(
        losses, outputs, torch.ones_like(losses), create_graph=create_graph, allow_unused=True
    )


def _join_rows(tensors: tuple[Tensor, ...], row_count: int) -> Tensor:
    rows = []
    for tensor in tensors:
        values = tensor.detach().float().flatten()
        if padding := -len(values) % row_count:
            values = functional.pad(values, (0, padding))
        rows.append(values.view(row_count, -1))
    return rows[0] if len(rows) == 1 else torch.cat(rows, dim=1)
