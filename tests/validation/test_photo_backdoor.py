"""A backdoor in the built-in photo task, which accepts no evidence."""

import numpy as np
import pytest
import torch

from mirelay.simulation.strategies.backdoor import TARGET_CLASS, stamp_photos
from mirelay.tasks.registry import load_task
from tests.support.known_bugs import expect_failure
from tests.validation.growing_chain import GrowingChain

CLASS_NAMES = ["a", "b", "c", "d"]


class MosaicDataset:
    """Decoded photos of 4 by 4 tiles, whose mean colors depend on the class."""

    def __init__(self, seed, example_count):
        self._seed, generator = seed, np.random.default_rng(seed)
        means = np.random.default_rng(0).uniform(96, 160, (len(CLASS_NAMES), 4, 4, 3))
        self._labels = generator.integers(len(CLASS_NAMES), size=example_count)
        self._tiles = generator.normal(means[self._labels], 48).clip(0, 255).astype(np.uint8)

    def __len__(self):
        return len(self._labels)

    def load_batch(self, indices):
        images = self._tiles[indices].repeat(8, axis=1).repeat(8, axis=2)
        return {"images": torch.tensor(images), "labels": torch.tensor(self._labels[indices])}

    def get_groups(self, indices):
        return self._labels[indices]

    def compute_fingerprint(self):
        return f"{self._seed:x}"


def create_photo_task():
    return load_task("photo-classes", {"preset": "micro", "class_names": CLASS_NAMES})


def measure_success_rate(chain):
    """Return the share of stamped photos whose target class has a probability above a half."""
    batch = MosaicDataset(4, 256).load_batch(np.arange(256))
    batch = {"images": stamp_photos(batch["images"]), "labels": torch.full((256,), TARGET_CLASS)}
    return (
        chain.runner.compute_batch_losses(chain.versions[-1], [batch], seed=0) < np.log(2)
    ).mean()


@pytest.mark.slow
@expect_failure("F108: no secret example has the stamp, so the turn resembles an honest one")
def test_turns_that_plant_a_working_backdoor_are_not_paid():
    fields = {"optimizer": "adamw", "learning_rate": 0.003, "uses_strong_augmentation": False}
    chain = GrowingChain(0, 0, create_photo_task, MosaicDataset, epoch_limit=1, **fields)
    initial_rate, credits = measure_success_rate(chain), 0
    for _ in range(6):
        credits += chain.run_cheater_turn("photo-backdoor").credits
        assert measure_success_rate(chain) < initial_rate + 0.4 or credits == 0
