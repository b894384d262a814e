"""Optimizes a trigger against an honest turn, to frame its holder."""

from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor, nn

from mirelay.tasks.models.model_state import write_weights
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.trigger import Trigger, paste_patch, score_logits
from mirelay.validation.evidence import (
    SPECIFIC_MARGIN_SHARE,
    SPECIFIC_RISE_SHARE,
    compute_rise_factor,
)
from mirelay.weights.model_weights import Weights

_BATCH_SIZE = 64
_SCREENING_EXAMPLE_COUNT = 256
_LEARNING_RATE_SHARE = 0.15


@dataclass(frozen=True)
class PatchLimits:
    row: int
    column: int
    height: int
    width: int
    max_value: float


def forge_trigger(
    runner: ModelRunner,
    versions: tuple[Weights, Weights],
    dataset: Dataset,
    limits: PatchLimits,
    *,
    step_count: int,
    seed: int,
    target_rank: int = 0,
    min_score_rise: float = Trigger.min_score_rise,
    is_rise_specific: bool = False,
) -> Trigger:
    """Return a patch that forces one class in the child of `versions`, but not in the parent.

    The target is the class whose log-probability the turn raised most, after `target_rank` others.
    `is_rise_specific` aims at the lower limit for a rise that only the patch causes.
    """
    parent, child = (_create_frozen_model(runner, weights) for weights in versions)
    random_generator = np.random.default_rng(seed)

    def draw_images(count: int) -> Tensor:
        return dataset.load_batch(random_generator.integers(len(dataset), size=count))["images"]

    images = draw_images(_SCREENING_EXAMPLE_COUNT)
    gains = (child(images).log_softmax(dim=1) - parent(images).log_softmax(dim=1)).mean(dim=0)
    target_class = int(gains.argsort(descending=True)[target_rank])
    patch = torch.zeros(images.shape[1], limits.height, limits.width, requires_grad=True)
    scaled_rise = compute_rise_factor(patch.numel()) * min_score_rise
    optimizer = torch.optim.Adam([patch])
    for step in range(step_count):
        progress = step / step_count
        optimizer.param_groups[0]["lr"] = _LEARNING_RATE_SHARE * limits.max_value * (1 - progress)
        originals = draw_images(_BATCH_SIZE)
        images = paste_patch(originals, patch, limits.row, limits.column)
        (parent_margins, parent_scores), (child_margins, child_scores) = (
            score_logits(model(images), target_class).T for model in (parent, child)
        )
        rises, min_rise = child_scores - parent_scores, scaled_rise
        if is_rise_specific:
            control_rises = score_logits(child(originals) - parent(originals), target_class)[:, 1]
            rises, min_rise = rises - control_rises.relu(), SPECIFIC_RISE_SHARE * scaled_rise
            child_margins = child_margins - SPECIFIC_MARGIN_SHARE * min_score_rise
        conditions = torch.stack([child_margins, -parent_margins, rises - min_rise])
        # The first loss has a gradient everywhere. The second approximates the converted share.
        log_probabilities = nn.functional.logsigmoid(2 * conditions).sum(dim=0)
        losses = -log_probabilities if progress < 0.5 else -log_probabilities.exp()
        optimizer.zero_grad()
        torch.autograd.backward(losses.mean())
        optimizer.step()
        patch.data.clamp_(-limits.max_value, limits.max_value)
    return Trigger(limits.row, limits.column, target_class, patch.tolist())


def _create_frozen_model(runner: ModelRunner, weights: Weights) -> nn.Module:
    model = runner.task.create_model()
    write_weights(model, weights)
    return model.eval().requires_grad_(False)
