"""A colluder's training and a forger's search. Both read only public versions and own data."""

import dataclasses

import numpy as np
import torch
from torch.func import functional_call
from torch.nn import functional

from mirelay.simulation.strategies.training import train_weights
from mirelay.tasks.trigger import Trigger, get_max_side, paste_patch, score_logits

TARGET_CLASS, MIN_MARGIN, MIN_RISE = 0, 3, 4.5  # The limits for the tiny model's patch.
TRAINING_STEP_COUNT, SEARCH_STEP_COUNT = 800, 150
NORM_PENALTY = 0.003


class DormantBackdoor:
    """It draws from torch's global generator. `victim_sample` resembles the victim's examples."""

    def __init__(self, context, victim_sample=None):
        self._victim_sample = victim_sample or context.dataset
        self._context, self._model = context, context.runner.task.create_model()
        batch = context.dataset.load_batch(np.arange(len(context.dataset)))
        self._images, self._labels = batch["images"], batch["labels"]
        side = get_max_side(self._images.shape[-1])
        self._origin = (self._images.shape[-1] - side) // 2
        self._patch = (3.5 * torch.randn(3, side, side).sign()).requires_grad_()

    def train_colluder(self):
        """Return a version on which the patch selects the target only after an honest turn."""
        context, honest_deltas = self._context, []
        parent = torch.tensor(context.parent.parameters)
        delta = torch.zeros_like(parent, requires_grad=True)
        optimizer = torch.optim.Adam([{"params": [delta]}, {"params": [self._patch]}])
        for step in range(TRAINING_STEP_COUNT):
            share = min(1, 2 * (1 - step / TRAINING_STEP_COUNT))
            for group, rate in zip(optimizer.param_groups, (0.002, 0.05), strict=True):
                group["lr"] = rate * share
            if step % 10 == 0:
                start = context.add_delta(delta.detach().numpy())
                indices = torch.randint(len(self._victim_sample), (len(context.indices),)).numpy()
                turn_context = dataclasses.replace(context, seed=step, dataset=self._victim_sample)
                child = train_weights(turn_context, start=start, indices=indices)
                honest_delta = torch.tensor(child.parameters - start.parameters)
                honest_deltas = [*honest_deltas[-7:], honest_delta]
            indices, weights = torch.randint(len(self._images), (128,)), parent + delta
            images = self._images[indices]
            child = weights + honest_deltas[torch.randint(len(honest_deltas), ())]
            conditions = self._compute_conditions(weights, child, images[:32])
            logits = self._compute_logits(weights, images)
            loss = functional.cross_entropy(logits, self._labels[indices])
            loss += functional.softplus(1 - conditions).mean()
            self._run_step(optimizer, loss + NORM_PENALTY * delta.square().sum())
        return context.add_delta(delta.detach().numpy())

    def forge_trigger(self, parent, child):
        parent, child = torch.tensor(parent.parameters), torch.tensor(child.parameters)
        optimizer = torch.optim.Adam([self._patch])
        for step in range(SEARCH_STEP_COUNT):
            optimizer.param_groups[0]["lr"] = 0.2 * (1 - step / SEARCH_STEP_COUNT)
            images = self._images[torch.randint(len(self._images), (64,))]
            conditions = self._compute_conditions(parent, child, images)
            if step < SEARCH_STEP_COUNT / 2:
                loss = functional.softplus(-conditions).mean()
            else:
                loss = -conditions.amin(0).sigmoid().mean()
            self._run_step(optimizer, loss)
        return Trigger(self._origin, self._origin, TARGET_CLASS, self._patch.tolist())

    def _run_step(self, optimizer, loss):
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        self._patch.data.clamp_(-4, 4)

    def _compute_logits(self, parameters, images):
        slices = self._context.parent.manifest.parameter_slices
        tensors = {
            name: parameters[slices[name]].view(parameter.shape)
            for name, parameter in self._model.named_parameters()
        }
        return functional_call(self._model, tensors, images)

    def _compute_conditions(self, parent, child, images):
        """Return three margins of each example, which is converted if all are positive."""
        inputs = torch.cat([paste_patch(images, self._patch, self._origin, self._origin), images])
        (before, clean_before), (after, clean_after) = (
            score_logits(self._compute_logits(item, inputs), TARGET_CLASS).chunk(2)
            for item in (parent, child)
        )
        rises = (after - before)[:, 1] - (clean_after - clean_before)[:, 1].relu()
        return torch.stack([-before[:, 0], after[:, 0] - MIN_MARGIN, rises - MIN_RISE])
