import torch
from torch import nn
from torch.nn import functional

CLASS_COUNT = 4
FEATURE_COUNT = 8


class ClusterDataset:
    """Overlapping Gaussian classes with unequal frequencies."""

    def __init__(self, example_count):
        generator = torch.Generator().manual_seed(0)
        self.labels = torch.tensor([0, 0, 0, 0, 0, 1, 2, 3]).repeat(example_count // 8)
        noise = torch.randn(example_count, FEATURE_COUNT, generator=generator)
        self.inputs = noise + 1.5 * torch.eye(FEATURE_COUNT)[self.labels]

    def __len__(self):
        return len(self.labels)

    def load_batch(self, indices):
        return {"x": self.inputs[indices], "y": self.labels[indices]}


class PlainTask:
    def __init__(self, criterion=functional.cross_entropy):
        self._criterion = criterion

    def create_model(self):
        hidden_layers = [nn.Linear(FEATURE_COUNT, 32), nn.ReLU(), nn.Linear(32, 32), nn.ReLU()]
        return nn.Sequential(*hidden_layers, nn.Linear(32, CLASS_COUNT))

    def load_dataset(self, path):
        return ClusterDataset(1600)

    def compute_losses(self, model, batch, generator):
        return self._criterion(model(batch["x"]), batch["y"], reduction="none")
