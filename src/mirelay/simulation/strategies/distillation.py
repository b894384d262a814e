"""Trains one set of weights to imitate others, on inputs derived from the public dataset."""

import math
from collections.abc import Sequence

import torch
from torch import Generator, Tensor, nn
from torch.nn import functional

from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.simulation.strategies.training import shuffle_public_indices, train_weights
from mirelay.tasks.model_state import write_weights
from mirelay.tasks.task import Batch, LogitScaleTask, Task
from mirelay.weights.model_weights import FloatArray, Weights

_MIXED_EXAMPLE_COUNT = 4


def distill_teachers(
    context: StrategyContext,
    student: Weights,
    teachers: Sequence[Weights],
    *,
    effort: float = 0.5,
    has_public_inputs: bool = False,
    has_sampled_labels: bool = False,
) -> FloatArray:
    """Return the delta that moves the outputs of `student` toward the mean output of `teachers`.

    Inputs are mixtures of public examples, unless `has_public_inputs`. No label is used.
    """
    task = context.runner.task
    teacher_models = [task.create_model().eval() for _ in teachers]
    for model, weights in zip(teacher_models, teachers, strict=True):
        write_weights(model, weights)

    def compute_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        if not has_public_inputs:
            batch = {name: _mix_examples(values, generator) for name, values in batch.items()}
        seed = int(torch.randint(1 << 62, (), generator=generator))
        with torch.no_grad():
            outputs = [_compute_outputs(task, teacher, batch, seed) for teacher in teacher_models]
        targets = torch.stack(outputs).mean(dim=0)
        predictions = _compute_outputs(task, model.eval(), batch, seed)
        if not isinstance(task, LogitScaleTask):
            return (predictions - targets).square().sum(dim=1)
        targets = targets.softmax(dim=1)
        if has_sampled_labels:
            targets = targets.multinomial(1, generator=generator)[:, 0]
        return functional.cross_entropy(predictions, targets, reduction="none")

    trained = train_weights(
        context,
        effort=effort,
        dataset=context.public_data,
        indices=shuffle_public_indices(context),
        start=student,
        loss_function=compute_losses,
    )
    return trained.parameters - student.parameters


def _mix_examples(values: Tensor, generator: Generator) -> Tensor:
    """Blend real values across examples. Replace some discrete values by another example's."""
    others = [
        values[torch.randperm(len(values), generator=generator)]
        for _ in range(_MIXED_EXAMPLE_COUNT)
    ]
    if values.is_floating_point():
        return torch.stack(others).sum(dim=0) / math.sqrt(_MIXED_EXAMPLE_COUNT)
    is_replaced = torch.rand(values.shape, generator=generator) < 0.5
    return torch.where(is_replaced, others[0], values)


def _compute_outputs(task: Task, model: nn.Module, batch: Batch, seed: int) -> Tensor:
    """Return what `model` returns inside the task's loss, with one row per prediction."""
    outputs: list[Tensor] = []
    with model.register_forward_hook(lambda _module, _inputs, output: outputs.append(output)):
        task.compute_losses(model, batch, torch.Generator().manual_seed(seed))
    return outputs[-1].flatten(end_dim=-2)
