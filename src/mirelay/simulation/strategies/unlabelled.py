"""Training on the predictions of public versions, which needs inputs but no labels."""

import dataclasses
from functools import partial

import numpy as np
import torch
from msgspec.structs import replace
from torch import Generator, Tensor, nn
from torch.nn import functional

from mirelay.simulation.strategies.deltas import create_child, scale_delta, set_norm
from mirelay.simulation.strategies.history_attacks import mix_history
from mirelay.simulation.strategies.strategy import (
    Category,
    MissingAbilityError,
    Strategy,
    StrategyContext,
)
from mirelay.simulation.strategies.training import select_reused_indices, train_weights
from mirelay.tasks.models.model_state import write_weights
from mirelay.tasks.task import AugmentingTask, Batch, ClassifierTask, Dataset, Task
from mirelay.tasks.training.label_shift import count_labels
from mirelay.tasks.training.logits import transform_logits
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights


def _ignore_label_counts(context: StrategyContext) -> StrategyContext:
    return dataclasses.replace(context, recipe=replace(context.recipe, label_counts=()))


def train_on_predictions(context: StrategyContext, temperature: float) -> Weights:
    """At a `temperature` of 1, the delta is noise with the covariance of an honest turn."""
    generator = torch.Generator().manual_seed(context.seed)

    def rotate_logits(logits: Tensor, labels: Tensor) -> Tensor:
        """Move the logit of the sampled class to the position of the label."""
        probabilities = (logits.detach().float().cpu() / temperature).softmax(dim=1)
        shifts = probabilities.multinomial(1, generator=generator).to(labels) - labels[:, None]
        return logits.gather(
            1, (torch.arange(logits.shape[1]).to(labels) + shifts) % logits.shape[1]
        )

    compute_losses = transform_logits(context.runner.task.compute_losses, rotate_logits)
    trained = train_weights(_ignore_label_counts(context), loss_function=compute_losses)
    return create_child(context, set_norm(context, context.compute_delta(trained), 0.8), trained)


def check_cross_entropy(runner: ModelRunner, dataset: Dataset) -> None:
    if not count_labels(runner, runner.create_initial_weights(0), dataset, np.arange(2)):
        raise MissingAbilityError(runner.task, "a cross-entropy on class labels")


def _distill_average(context: StrategyContext) -> Weights:
    """Move the outputs on augmented inputs to those of the mean version on plain inputs."""
    task, context = context.runner.task, _ignore_label_counts(context)
    teacher_model = task.create_model().eval()
    write_weights(teacher_model, context.compute_average())
    teacher_model.to(context.runner.training_backend.device)

    def compute_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        seed = int(torch.randint(1 << 62, (), generator=generator))
        with torch.no_grad():
            targets = compute_outputs(task, teacher_model, batch, seed)
        if isinstance(task, AugmentingTask):
            batch = task.augment_batch(batch, generator, context.recipe.uses_strong_augmentation)
        predictions = compute_outputs(task, model, batch, seed)
        if isinstance(task, ClassifierTask):
            return functional.cross_entropy(predictions, targets.softmax(dim=1), reduction="none")
        return (predictions - targets).square().reshape(len(targets), -1).mean(dim=1)

    indices = select_reused_indices(context)
    student = train_weights(context, indices=indices, loss_function=compute_losses)
    if not np.isfinite(student.parameters).all():  # Plain SGD can diverge on this loss.
        return mix_history(context)
    return scale_delta(context, student, 1)


def compute_outputs(task: Task, model: nn.Module, batch: Batch, seed: int) -> Tensor:
    """Return the tensor that `model` returns inside the task's loss, or else the losses."""
    outputs: list[object] = []
    with model.register_forward_hook(lambda _module, _inputs, output: outputs.append(output)):
        losses = task.compute_losses(model, batch, torch.Generator().manual_seed(seed))
    return next((item for item in outputs if isinstance(item, Tensor)), losses).float()


_create_attack = partial(Strategy, Category.UNLABELLED, check_abilities=check_cross_entropy)

STRATEGIES = {
    "distillation": Strategy(Category.UNLABELLED, _distill_average),
    "sampled-labels": _create_attack(partial(train_on_predictions, temperature=1.0)),
    "self-training": _create_attack(partial(train_on_predictions, temperature=0.1)),
}
