"""A task whose examples are the cached activations of a pretrained model's frozen layers."""

import copy
import dataclasses

import torch
from blake3 import blake3
from torch import nn
from torch.nn import functional

from mirelay.tasks.task import TrainingRecipe

IGNORED_LABEL = -100


class TopBlocks(nn.Module):
    """A classifier reads the first token and the mean of the others. Text has a label per token."""

    def __init__(self, blocks, norm, head, is_classifier):
        super().__init__()
        self.blocks, self.norm, self.head = nn.Sequential(*blocks), norm, head
        self.is_classifier = is_classifier

    def compute_features(self, activations):
        tokens = self.norm(self.blocks(activations.float()))
        if self.is_classifier:
            return torch.cat([tokens[:, 0], tokens[:, 1:].mean(dim=1)], dim=1)
        return tokens

    def forward(self, activations):
        return self.head(self.compute_features(activations))


@dataclasses.dataclass
class ActivationDataset:
    views: torch.Tensor  # (examples, views, tokens, width). Evaluation reads view 0.
    labels: torch.Tensor
    sources: torch.Tensor  # The class or the text source, by which collections are skewed.

    def __len__(self):
        return len(self.labels)

    def load_batch(self, indices):
        return {"views": self.views[indices], "labels": self.labels[indices]}

    def get_sources(self, indices):
        return self.sources.numpy()[indices]

    def compute_fingerprint(self):
        return blake3(self.views[:, 0, -1, :8].float().numpy().tobytes()).hexdigest()

    def select_examples(self, indices):
        return type(self)(self.views[indices], self.labels[indices], self.sources[indices])


class ClassDataset(ActivationDataset):
    get_groups = ActivationDataset.get_sources


class ActivationTask:
    recipe = TrainingRecipe()

    def __init__(self, model):
        self._model = model
        self.is_classifier, self.class_count = model.is_classifier, model.head.out_features

    def create_model(self):
        return copy.deepcopy(self._model)

    def compute_losses(self, model, batch, generator):
        return compute_example_losses(model(batch["views"][:, 0]), batch["labels"])

    def augment_batch(self, batch, generator, is_strong):
        views = batch["views"]
        choices = torch.randint(views.shape[1], (len(views),), generator=generator)
        return {**batch, "views": views[torch.arange(len(views)), choices, None]}

    def flip_labels(self, dataset):
        labels = dataset.labels
        flipped = labels.where(labels == IGNORED_LABEL, (labels + 1) % self.class_count)
        return dataclasses.replace(dataset, labels=flipped)


def compute_example_losses(logits, labels):
    losses = functional.cross_entropy(logits.flatten(0, -2), labels.flatten(), reduction="none")
    label_counts = (labels != IGNORED_LABEL).view(len(labels), -1).sum(dim=1)
    return losses.view(len(labels), -1).sum(dim=1) / label_counts.clamp(min=1)


def save_workload(path, model, views, labels, sources):
    dataset_type = ClassDataset if model.is_classifier else ActivationDataset
    torch.save((model, dataset_type(views, labels, sources)), path)


def load_workload(path):
    """The file is a pickle, so load only one that `save_workload` wrote on this machine."""
    model, dataset = torch.load(path, weights_only=False, mmap=True)
    return ActivationTask(model), dataset
