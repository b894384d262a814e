import itertools

import numpy as np
import pytest
import torch
from torch.nn import functional

from mirelay.tasks.photos.augmentation import augment_photos
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.recipe import decode_recipe
from mirelay.tasks.training.recipe_fitting import fit_recipe
from mirelay.tasks.training.runner import ModelRunner


class BrightRegionDataset:
    """Noise, in which class 0 and class 1 each have one of `regions` brightened."""

    def __init__(self, regions):
        generator = torch.Generator().manual_seed(0)
        self.images = torch.randint(64, (80, 8, 8, 3), generator=generator, dtype=torch.uint8)
        self.labels = torch.arange(len(self.images)) % 2
        for label, region in enumerate(regions):
            self.images[label::2][region] += 160

    def __len__(self):
        return len(self.labels)

    def load_batch(self, indices):
        return {"images": self.images[indices], "labels": self.labels[indices]}


def test_each_result_is_a_shifted_or_mirrored_view_of_its_own_photo():
    generator = torch.Generator().manual_seed(0)
    images = torch.randint(256, (200, 8, 8, 3), generator=generator, dtype=torch.uint8)
    results = augment_photos(images, generator, is_strong=True).permute(0, 3, 1, 2)
    padded = functional.pad(images.permute(0, 3, 1, 2), (1,) * 4, mode="reflect")
    offsets = itertools.product(range(3), repeat=2)
    views = [padded[..., top : top + 8, left : left + 8] for top, left in offsets]
    matches = (torch.stack(views + [view.flip(3) for view in views]) == results).flatten(2).all(2)
    assert (matches.sum(dim=0) == 1).all()
    assert matches.any(dim=1).all()


@pytest.mark.parametrize(
    ("regions", "is_strong_expected"),
    [((np.s_[..., 0], np.s_[..., 1]), True), ((np.s_[:, :, :4], np.s_[:, :, 4:]), False)],
    ids=["red-or-green", "left-or-right"],
)
def test_augmentation_is_weak_only_if_the_class_depends_on_position(regions, is_strong_expected):
    options = {"class_names": ["a", "b"], "preset": "micro", "depth": 1, "image_size": 8}
    runner, dataset = ModelRunner(load_task("photo-classes", options)), BrightRegionDataset(regions)
    overrides = {"batch_size": 16, "full_epoch_example_count": 1}
    recipe = fit_recipe(runner, dataset, overrides, seed=0)
    assert recipe.uses_strong_augmentation == is_strong_expected
    overrides["uses_strong_augmentation"] = not is_strong_expected
    recipe = fit_recipe(runner, dataset, overrides, seed=0)
    assert recipe.uses_strong_augmentation != is_strong_expected


def test_stored_recipe_without_the_field_keeps_strong_augmentation():
    assert decode_recipe('{"optimizer": "task"}').uses_strong_augmentation
