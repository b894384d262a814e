"""Records the outputs of any task's model, and the gradient of the loss with respect to them.

The two arrays give the slope and the curvature of the loss between any two versions, whether the
outputs are logits or not. The backward pass covers only the loss function.
"""

import sys
from collections.abc import Iterable, Iterator
from contextlib import nullcontext
from dataclasses import dataclass
from itertools import chain, tee
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Generator, Tensor, nn
from torch.func import debug_unwrap
from torch.nn import functional
from torch.utils._pytree import tree_map_only

from mirelay.tasks.format1_task import Format1Task
from mirelay.tasks.runner import Losses, ModelRunner
from mirelay.tasks.task import Batch, Dataset, LossFunction, TaskError
from mirelay.validation.parameter_hook import DetachBypass, ParameterHook
from mirelay.weights.model_weights import FloatArray, Weights

_MAX_COLUMN_COUNT = 512
_PRIORITY_FLOOR = 0.03  # Of the mean, so that every output can be sampled.

# A TorchScript module disables its own method, but runs the hook when Python calls the module.
_register_hook = nn.Module.register_forward_hook


@dataclass(frozen=True)
class Outputs:
    """One row per example. The columns are all outputs, or a sample with weighted `gradients`."""

    losses: Losses
    values: FloatArray
    gradients: FloatArray
    is_finite: NDArray[np.bool_]
    """Where this is False, the rows of the other arrays are zero."""
    has_common_columns: bool = True
    """False if the columns are sampled for each example, or are derived from its loss."""


class _OutputSource(NamedTuple):
    name: str
    """Of a module or a parameter."""
    compute_losses: LossFunction
    """The loss to differentiate, which for a task of format 1 may not be the measured one."""


class OutputRecorder:
    def __init__(
        self,
        runner: ModelRunner,
        random_generator: np.random.Generator,
        dataset: Dataset | None = None,
    ) -> None:
        """`dataset` is the origin of the batches. A task creates its training loss from it."""
        self._runner, self._dataset = runner, dataset
        self._random_generator = random_generator
        self._source: _OutputSource | None = None
        self._has_searched = False
        self._column_samples: dict[int, tuple[Tensor, Tensor]] = {}

    def record_outputs(
        self, weights: Weights, keyed_batches: Iterable[tuple[int, Batch]]
    ) -> dict[int, Outputs]:
        """The key of a batch determines its random masks and its sample of the outputs."""
        key_items, batch_items = tee(keyed_batches)
        keys: list[int] = []

        def record_batch(model: nn.Module, batch: Batch) -> tuple[Tensor, Tensor, Tensor]:
            keys.append(key := next(key_items)[0])
            if not self._has_searched:
                self._source, self._has_searched = self._find_source(model, batch), True
            if (source := self._source) is None:
                return _derive_outputs(self._measure_losses(model, batch, key))
            is_measured = source.compute_losses == self._runner.task.compute_losses
            measured_losses = None if is_measured else self._measure_losses(model, batch, key)
            losses, outputs = self._run_model(model, source, batch, key)
            gradients = _differentiate(losses, outputs)
            pairs = [pair for pair in zip(outputs, gradients, strict=True) if pair[1] is not None]
            losses = losses.detach() if measured_losses is None else measured_losses
            values, slopes = (_join_rows(items, len(losses)) for items in zip(*pairs, strict=True))
            return losses, *self._sample_columns(key, values, slopes)

        # Compiled code ignores new hooks. Selecting a stance would import the compiler.
        has_compiler = "torch._dynamo" in sys.modules
        with torch.compiler.set_stance("force_eager") if has_compiler else nullcontext():
            results = self._runner.map_batches(
                weights, (batch for _, batch in batch_items), record_batch
            )
        return {
            key: _create_outputs(
                *result, self._source is not None and key not in self._column_samples
            )
            for key, result in zip(keys, results, strict=True)
        }

    def _measure_losses(self, model: nn.Module, batch: Batch, seed: int) -> Tensor:
        copy = tree_map_only(Tensor, Tensor.clone, dict(batch))  # A task may modify it.
        return self._runner.task.compute_losses(model, copy, torch.Generator().manual_seed(seed))

    def _find_source(self, model: nn.Module, batch: Batch) -> _OutputSource | None:
        """Only for a task of format 1 are other losses tried, and can the result be None."""
        task = self._runner.task
        if not isinstance(task, Format1Task):
            if source := self._find_output_module(model, batch, task.compute_losses):
                return source
            raise TaskError(
                "the task cannot be validated: the result of compute_losses is not differentiable "
                "with respect to the output of any module of the model"
            )
        for compute_losses in self._iterate_format1_losses():
            if source := self._find_output_module(model, batch, compute_losses):
                return source
        return None

    def _iterate_format1_losses(self) -> Iterator[LossFunction]:
        def compute_attached_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
            with DetachBypass():
                return self._runner.task.compute_losses(model, batch, generator)

        yield self._runner.task.compute_losses
        yield compute_attached_losses
        if self._dataset is not None:
            yield self._runner.create_training_loss(self._dataset, np.arange(len(self._dataset)))

    def _find_output_module(
        self, model: nn.Module, batch: Batch, compute_losses: LossFunction
    ) -> _OutputSource | None:
        """Return the last module in whose output the loss is nonlinear, usually the whole model.

        For a task of format 1 without such a module, return the name of a parameter.
        """
        names: list[str] = []
        module_names = {module: name for name, module in model.named_modules()}
        handles = [
            _register_hook(module, lambda module, *_: names.append(module_names[module]))
            for module in module_names
        ]
        try:
            compute_losses(model, batch, torch.Generator())
        finally:
            for handle in handles:
                handle.remove()
        parameter_names = self._trace_parameters(model, batch, compute_losses)
        for name in chain(dict.fromkeys(reversed(names)), parameter_names):
            if self._has_curvature(model, source := _OutputSource(name, compute_losses), batch):
                return source
        return None

    def _has_curvature(self, model: nn.Module, source: _OutputSource, batch: Batch) -> bool:
        try:
            losses, outputs = self._run_model(model, source, batch, 0)
            return losses.requires_grad and any(
                gradient is not None and gradient.requires_grad
                for gradient in _differentiate(losses, outputs, create_graph=True)
            )
        except RuntimeError:
            # The loss has run without gradients. With them, `Tensor.numpy` fails, for example.
            if not isinstance(self._runner.task, Format1Task):
                raise
            return False

    def _trace_parameters(
        self, model: nn.Module, batch: Batch, compute_losses: LossFunction
    ) -> Iterator[str]:
        """Yield the parameters that a task of format 1 applies to `batch`, the last one first."""
        names: list[str] = []

        def record_name(name: str, result: Tensor) -> Tensor:
            names.append(name)
            return result

        if isinstance(self._runner.task, Format1Task):
            with ParameterHook(model, record_name):
                compute_losses(model, batch, torch.Generator())
        yield from dict.fromkeys(reversed(names))

    def _run_model(
        self, model: nn.Module, source: _OutputSource, batch: Batch, seed: int
    ) -> tuple[Tensor, list[Tensor]]:
        """Return the losses, with a graph that starts at the outputs of the module."""
        outputs: list[Tensor] = []
        zero = torch.zeros((), requires_grad=True)

        def track_tensor(tensor: Tensor) -> Tensor:
            if not tensor.is_floating_point():
                return tensor
            if debug_unwrap(tensor) is not tensor:  # `torch.vmap` forbids `requires_grad_`.
                outputs.append(debug_unwrap(tracked := tensor + zero))
                return tracked.clone()
            outputs.append(tensor.detach().requires_grad_())
            return outputs[-1].clone()  # The task may modify it in place.

        def track_output(module: nn.Module, inputs: Any, output: Any) -> Any:
            torch.set_grad_enabled(True)
            return tree_map_only(Tensor, track_tensor, output)

        def track_result(name: str, result: Tensor) -> Any:
            return track_output(model, (), result) if name == source.name else result

        with (
            torch.no_grad(),
            _register_hook(model.get_submodule(source.name), track_output)
            if source.name in dict(model.named_modules())
            else ParameterHook(model, track_result),
        ):
            generator = torch.Generator().manual_seed(seed)
            return source.compute_losses(model, batch, generator), outputs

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


def _create_outputs(
    losses: Tensor, values: Tensor, gradients: Tensor, has_common_columns: bool
) -> Outputs:
    mask = losses.isfinite() & (values.isfinite() & gradients.isfinite()).all(dim=1)
    values, gradients = (tensor.where(mask[:, None], 0) for tensor in (values, gradients))
    losses = losses.double().where(mask, 0)
    return Outputs(
        losses.numpy(), values.numpy(), gradients.numpy(), mask.numpy(), has_common_columns
    )


def _derive_outputs(losses: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """Return `losses`, and the outputs and gradients that give them as half a squared error.

    A negative loss is its own output.
    """
    column = losses.float()[:, None]
    errors = (2 * column).clamp(min=0).sqrt()
    return losses, errors.where(column >= 0, column), errors.where(column >= 0, 1)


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
