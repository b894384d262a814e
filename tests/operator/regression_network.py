"""A specification for a small custom task whose datasets are NumPy files."""

import numpy as np

from mirelay.operator.configuration.specification import ReplicaSpecification
from tests.support.models import create_specification

TASK_SOURCE = """
import hashlib

import numpy as np
import torch
from torch import nn


class TableDataset:
    def __init__(self, path):
        self.rows = np.load(path)

    def __len__(self):
        return len(self.rows)

    def load_batch(self, indices):
        return {"rows": torch.from_numpy(self.rows[indices])}

    def compute_fingerprint(self):
        return hashlib.sha256(self.rows).hexdigest()


class RegressionTask:
    load_dataset = TableDataset

    def create_model(self):
        return nn.Sequential(InputLayer(), nn.Linear(32, 256), nn.GELU(), nn.Linear(256, 1))

    def compute_losses(self, model, batch, generator):
        return (model(batch["rows"][:, :32])[:, 0] - batch["rows"][:, 32]).square()


create_task, InputLayer = RegressionTask, nn.Identity
"""


def create_rows(row_count, seed):
    features = np.random.default_rng(seed).normal(size=(row_count, 32))
    targets = np.sin(features[:, :4]).sum(axis=1) + features[:, 4] * features[:, 5]
    return np.column_stack([features, targets]).astype(np.float32)


def write_regression_specification(directory, appended_source="", **fields):
    (directory / "task.py").write_text(TASK_SOURCE + appended_source)
    np.save(directory / "training.npy", create_rows(20_000, seed=1))
    np.save(directory / "secret.npy", create_rows(1024, seed=2))
    defaults = {
        "task": "regression",
        "task_file": directory / "task.py",
        "training_data": directory / "training.npy",
        "secret_data": directory / "secret.npy",
        "step_count": 12,
        "turn_seconds": 600.0,  # The step count ends each turn, also on a loaded machine.
        "recipe": {"learning_rate": 0.003},
    }
    replicas = (ReplicaSpecification(port=1, internal_port=2),)
    parameters = {"turn_timeout_ms": 700_000}
    return create_specification(directory, replicas, parameters, **defaults | fields)
