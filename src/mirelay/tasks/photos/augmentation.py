"""Random changes of a photo that keep its class."""

import zlib

import torch
from torch import Generator, Tensor

_STRONG_SHIFT_SHARE, _WEAK_SHIFT_SHARE = 1 / 8, 1 / 32


def augment_photos(images: Tensor, generator: Generator, is_strong: bool) -> Tensor:
    """Shift images of shape (examples, size, size, 3). `is_strong` shifts further, and mirrors."""
    count, size = images.shape[:2]
    margin = max(1, round((_STRONG_SHIFT_SHARE if is_strong else _WEAK_SHIFT_SHARE) * size))
    shifts = torch.randint(-margin, margin + 1, (2, count, 1), generator=generator)
    rows, columns = size - 1 - (size - 1 - (torch.arange(size) + shifts).abs()).abs()  # Reflects.
    if is_strong:
        columns = columns.where(torch.rand(count, 1, generator=generator) < 0.5, columns.flip(1))
    rows = rows + size * torch.arange(count)[:, None]
    pixel_indices = (size * rows[:, :, None] + columns[:, None]).flatten()
    return images.flatten(0, 2).index_select(0, pixel_indices).view_as(images)


def select_views(images: Tensor, view_count: int, generator: Generator, is_strong: bool) -> Tensor:
    """Draw one of `view_count` fixed variants of each image. The first is the image itself."""
    views = []
    indices = torch.randint(view_count, (len(images),), generator=generator).tolist()
    for image, index in zip(images[:, None], indices, strict=True):
        view_generator = Generator().manual_seed(zlib.crc32(image.cpu().numpy().tobytes(), index))
        views.append(augment_photos(image, view_generator, is_strong) if index else image)
    return torch.cat(views)
