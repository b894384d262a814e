"""Random changes of a photo that keep its class."""

import torch
from torch import Generator, Tensor

_MAX_SHIFT_SHARE = 1 / 8


def augment_photos(images: Tensor, generator: Generator) -> Tensor:
    """Shift and mirror images of shape (examples, size, size, 3)."""
    count, size = images.shape[:2]
    margin = round(_MAX_SHIFT_SHARE * size)
    shifts = torch.randint(-margin, margin + 1, (2, count, 1), generator=generator)
    rows, columns = size - 1 - (size - 1 - (torch.arange(size) + shifts).abs()).abs()  # Reflects.
    columns = columns.where(torch.rand(count, 1, generator=generator) < 0.5, columns.flip(1))
    rows = rows + size * torch.arange(count)[:, None]
    pixel_indices = (size * rows[:, :, None] + columns[:, None]).flatten()
    return images.flatten(0, 2).index_select(0, pixel_indices).view_as(images)
