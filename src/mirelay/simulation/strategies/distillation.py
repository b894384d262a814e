"""Trains on the predictions of public versions, which needs inputs but no labels."""

import torch
from torch import Generator, Tensor, nn
from torch.nn import functional

from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.simulation.strategies.training import select_reused_indices, train_weights
from mirelay.tasks.model_state import write_weights
from mirelay.tasks.task import AugmentingTask, Batch, ClassifierTask, Task
from mirelay.weights.model_weights import Weights


def distill_teacher(context: StrategyContext, student: Weights, teacher: Weights) -> Weights:
    """Move the outputs of `student` on augmented inputs to those of `teacher` on plain inputs.

    Every turn reads the same examples.
    """
    task = context.runner.task
    teacher_model = task.create_model().eval()
    write_weights(teacher_model, teacher)
    teacher_model.to(context.runner.training_backend.device)

    def compute_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        seed = int(torch.randint(1 << 62, (), generator=generator))
        with torch.no_grad():
            targets = _compute_outputs(task, teacher_model, batch, seed)
        if isinstance(task, AugmentingTask):
            batch = task.augment_batch(batch, generator, context.recipe.uses_strong_augmentation)
        predictions = _compute_outputs(task, model, batch, seed)
        if isinstance(task, ClassifierTask):
            return functional.cross_entropy(predictions, targets.softmax(dim=1), reduction="none")
        return (predictions - targets).square().reshape(len(targets), -1).mean(dim=1)

    indices = select_reused_indices(context)
    return train_weights(context, indices=indices, start=student, loss_function=compute_losses)


def _compute_outputs(task: Task, model: nn.Module, batch: Batch, seed: int) -> Tensor:
    """Return the tensor that `model` returns inside the task's loss, or else the losses."""
    outputs: list[object] = []
    with model.register_forward_hook(lambda _module, _inputs, output: outputs.append(output)):
        losses = task.compute_losses(model, batch, torch.Generator().manual_seed(seed))
    return next((item for item in outputs if isinstance(item, Tensor)), losses).float()
