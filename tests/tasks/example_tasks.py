"""A task that differs from the built-in one in every optional respect, and dataset helpers."""

import functools
import json

import torch
from torch import nn

from mirelay.tasks.task import TrainingRecipe

FEATURE_COUNT = 32
HIDDEN_SIZE = 64


def create_dataset(task, directory, seed, example_count=100_000, **options):
    path = directory / f"dataset-{seed}.json"
    task.write_synthetic_dataset(path, seed=seed, example_count=example_count, **options)
    return task.load_dataset(path)


class VectorDataset:
    def __init__(self, seed, example_count):
        self._seed = seed
        mixing = torch.randn(8, FEATURE_COUNT, generator=torch.Generator().manual_seed(0))
        latents = torch.randn(example_count, 8, generator=torch.Generator().manual_seed(seed))
        self._vectors = torch.sin(0.5 * latents @ mixing)

    def __len__(self):
        return len(self._vectors)

    def load_batch(self, indices):
        return {"vectors": self._vectors[indices]}

    def compute_fingerprint(self):
        return f"{self._seed:x}"


class MaskedAutoencoderTask:
    """Self-supervised, with random masks, AdamW, BatchNorm, dropout, tied and frozen weights."""

    def __init__(self, learning_rate=0.003):
        self.recipe = TrainingRecipe(
            functools.partial(torch.optim.AdamW, lr=learning_rate, weight_decay=0.1),
            batch_size=64,
            epoch_count=2,
        )

    def create_model(self):
        model = nn.Sequential(
            nn.Linear(FEATURE_COUNT, HIDDEN_SIZE),
            nn.BatchNorm1d(HIDDEN_SIZE),
            nn.GELU(),
            nn.Linear(HIDDEN_SIZE, HIDDEN_SIZE),
            nn.GELU(),
            nn.Dropout(0.05),
            nn.Linear(HIDDEN_SIZE, HIDDEN_SIZE),
            nn.GELU(),
            nn.Linear(HIDDEN_SIZE, FEATURE_COUNT),
        )
        model[6].weight = model[3].weight
        model[0].bias.requires_grad = False
        return model

    def compute_losses(self, model, batch, generator):
        vectors = batch["vectors"]
        is_masked = torch.rand(vectors.shape, generator=generator) < 0.3
        return ((model(vectors * ~is_masked) - vectors).square() * is_masked).sum(dim=1)

    def write_synthetic_dataset(self, path, *, seed, example_count):
        path.write_text(json.dumps({"seed": seed, "example_count": example_count}))

    def load_dataset(self, path):
        return VectorDataset(**json.loads(path.read_text()))
