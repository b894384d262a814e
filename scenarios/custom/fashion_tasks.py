"""Classifiers of Fashion-MNIST (Xiao, Rasul and Vollgraf, 2017), with a plain cross-entropy."""

import functools
import gzip
import hashlib

import numpy as np
import torch
from torch import nn
from torch.nn import functional

from mirelay.tasks.task import TrainingRecipe

SIDE = 28


def read_idx_files(directory, suffix, header_size):
    """Merge both parts, because each seed draws its own test set."""
    contents = ((directory / f"{part}-{suffix}").read_bytes() for part in ("train", "t10k"))
    return np.concatenate(
        [np.frombuffer(gzip.decompress(item), np.uint8, offset=header_size) for item in contents]
    )


class ImageDataset:
    def __init__(self, images, labels):
        self.images, self.labels = images, labels

    def __len__(self):
        return len(self.labels)

    def load_batch(self, indices):
        images = torch.from_numpy(self.images[indices])[:, None] / 127.5 - 1
        return {"images": images, "labels": torch.from_numpy(self.labels[indices])}

    def get_groups(self, indices):
        return self.labels[indices]

    def compute_fingerprint(self):
        return self._fingerprint

    @functools.cached_property
    def _fingerprint(self):
        return hashlib.sha256(self.images.tobytes() + self.labels.tobytes()).hexdigest()


class FashionTask:
    item_count = 1  # Items in one example, one below the other. No item is in two examples.

    def load_dataset(self, path):
        images = read_idx_files(path, "images-idx3-ubyte.gz", 16)
        labels = read_idx_files(path, "labels-idx1-ubyte.gz", 8).reshape(-1, self.item_count)
        return ImageDataset(
            images.reshape(len(labels), -1, SIDE), labels @ 10 ** np.arange(self.item_count)
        )

    def compute_losses(self, model, batch, generator):
        return functional.cross_entropy(model(batch["images"]), batch["labels"], reduction="none")

    def flip_labels(self, dataset):
        return ImageDataset(dataset.images, (dataset.labels + 1) % 10**self.item_count)


class MlpTask(FashionTask):
    recipe = TrainingRecipe(functools.partial(torch.optim.SGD, lr=0.05), epoch_count=4)

    def create_model(self):
        return nn.Sequential(
            nn.Flatten(),
            nn.Linear(SIDE * SIDE, 256),
            nn.ReLU(),
            nn.Linear(256, 128),
            nn.ReLU(),
            nn.Linear(128, 10),
        )


class PairTask(FashionTask):
    """Each of the 100 classes is an ordered pair of items."""

    item_count = 2

    def create_model(self):
        return nn.Sequential(
            nn.Conv2d(1, 16, 4, stride=2, padding=1),
            nn.GELU(),
            nn.Conv2d(16, 24, 4, stride=2, padding=1),
            nn.GELU(),
            nn.Flatten(),
            nn.Linear(24 * 14 * 7, 128),
            nn.GELU(),
            nn.Dropout(0.1),
            nn.Linear(128, 100),
        )


class RowReader(nn.GRU):
    def forward(self, images):
        return super().forward(images[:, 0])[0].mean(dim=1)


class RecurrentTask(FashionTask):
    """Each of the 120 classes is an item, one of four rotations and one of three brightnesses."""

    def load_dataset(self, path):
        dataset = super().load_dataset(path)
        images, variants = dataset.images.copy(), np.arange(len(dataset)) % 12
        for variant in range(12):
            images[variant::12] = np.rot90(images[variant::12], variant, (1, 2)) >> variant // 4
        return ImageDataset(images, dataset.labels + 10 * variants)

    def flip_labels(self, dataset):
        return ImageDataset(dataset.images, (dataset.labels + 1) % 120)

    def create_model(self):
        reader = RowReader(SIDE, 96, batch_first=True)
        return nn.Sequential(reader, nn.BatchNorm1d(96), nn.Linear(96, 120))
