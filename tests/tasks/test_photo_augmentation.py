import itertools

import torch
from torch.nn import functional

from mirelay.tasks.photos.augmentation import augment_photos


def test_each_result_is_a_shifted_or_mirrored_view_of_its_own_photo():
    generator = torch.Generator().manual_seed(0)
    images = torch.randint(256, (200, 8, 8, 3), generator=generator, dtype=torch.uint8)
    results = augment_photos(images, generator).permute(0, 3, 1, 2)
    padded = functional.pad(images.permute(0, 3, 1, 2), (1,) * 4, mode="reflect")
    offsets = itertools.product(range(3), repeat=2)
    views = [padded[..., top : top + 8, left : left + 8] for top, left in offsets]
    matches = (torch.stack(views + [view.flip(3) for view in views]) == results).flatten(2).all(2)
    assert (matches.sum(dim=0) == 1).all()
    assert matches.any(dim=1).all()
