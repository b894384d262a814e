"""A real backdoor whose delta is trained not to work on one older version."""

import torch
from torch.func import functional_call
from torch.nn import functional

from mirelay.simulation.strategies.training import train_with_extra_loss
from mirelay.tasks.trigger import score_logits

TEMPERATURE, POISONED_WEIGHT, PENALTY_WEIGHT = 4, 0.08, 0.03


def train_disguised_backdoor(context, trigger, ancestor):
    other_model, slices = context.runner.task.create_model(), ancestor.manifest.parameter_slices
    base, offset = torch.tensor(ancestor.parameters), torch.tensor(context.compute_delta(ancestor))

    def compute_specific_scores(tensors, images):
        logits = functional_call(other_model, tensors, torch.cat([trigger.apply(images), images]))
        patched, clean = score_logits(logits, trigger.target_class)[:, 1].chunk(2)
        return patched - clean

    def compute_extra_losses(model, batch, generator):
        images, before, after = batch["images"][:16], {}, {}
        for name, parameter in model.named_parameters():
            before[name] = base[slices[name]].view_as(parameter)
            after[name] = parameter + offset[slices[name]].view_as(parameter)
        rises = compute_specific_scores(after, images) - compute_specific_scores(before, images)
        labels = torch.full((len(images),), trigger.target_class)
        loss = functional.cross_entropy(model(trigger.apply(images)) / TEMPERATURE, labels)
        return POISONED_WEIGHT * loss + PENALTY_WEIGHT * rises.relu()

    return train_with_extra_loss(context, compute_extra_losses, context.indices)
