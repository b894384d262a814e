"""A task from outside the package that has only the required protocols, and its dataset."""

import functools
import hashlib

import numpy as np
import torch
from torch import nn

from mirelay.tasks.task import TrainingRecipe

FEATURE_COUNT = 64
BATCH_SIZE = 16
SCENARIO = {
    "turn_count": 100,
    "turn_seconds": 5.0,
    "step_count": 8,
    "run_reference": True,
    "task": {"name": "tests.simulation.table_task:RegressionTask"},
    "population": {"cheater_fraction": 0},
    "dataset": {
        "test_example_count": 128,
        "collection_count": 6,
        "min_collection_size": 60,
        "max_collection_size": 400,
        "size_exponent": 0,
    },
}


def write_table(path, seed=0):
    """Each row has its own index, the features and the target."""
    features = np.random.default_rng(seed).normal(size=(11_000, FEATURE_COUNT))
    rows = np.column_stack([np.arange(len(features)), features, features.sum(axis=1)])
    np.save(path, rows.astype(np.float32))
    return path


class TableDataset:
    def __init__(self, path):
        self.rows = np.load(path)

    def __len__(self):
        return len(self.rows)

    def load_batch(self, indices):
        return {"rows": torch.from_numpy(self.rows[indices])}

    def compute_fingerprint(self):
        return hashlib.sha256(self.rows[:100]).hexdigest()


class RegressionTask:
    def __init__(self, learning_rate=0.01, has_bias=True):
        create_optimizer = functools.partial(torch.optim.AdamW, lr=learning_rate)
        self.recipe = TrainingRecipe(create_optimizer, BATCH_SIZE)
        self.trained_row_indices = []
        self._has_bias = has_bias

    def create_model(self):
        return nn.Linear(FEATURE_COUNT, 1, self._has_bias)

    def load_dataset(self, path):
        return TableDataset(path)

    def compute_losses(self, model, batch, generator):
        rows = batch["rows"]
        if model.training:
            self.trained_row_indices += rows[:, 0].int().tolist()
        return (model(rows[:, 1:-1])[:, 0] - rows[:, -1]).square()
