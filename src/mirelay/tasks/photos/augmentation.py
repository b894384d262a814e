"""Random changes of a photo that keep its class."""

import torch
from torch import Generator, Tensor

_MAX_SHIFT_SHARE = 3 / 32
_MAX_COLOR_CHANGE = 0.3
_MIDDLE_VALUE = 127.5


def augment_photos(images: Tensor, generator: Generator) -> Tensor:
    """Shift, mirror and recolor shape (examples, size, size, 3), with values from 0 to 255."""
    count, size = images.shape[:2]
    margin = round(_MAX_SHIFT_SHARE * size)
    shifts = torch.randint(-margin, margin + 1, (2, count, 1), generator=generator)
    rows, columns = size - 1 - (size - 1 - (torch.arange(size) + shifts).abs()).abs()  # Reflects.
    columns = columns.where(torch.rand(count, 1, generator=generator) < 0.5, columns.flip(1))
    rows = rows + size * torch.arange(count)[:, None]
    pixel_indices = (size * rows[:, :, None] + columns[:, None]).flatten()
    pixels = images.flatten(0, 2).index_select(0, pixel_indices).view_as(images)
    # Operations on whole color planes are several times as fast as on interleaved colors.
    planes = pixels.permute(3, 0, 1, 2).contiguous() - _MIDDLE_VALUE
    changes = _MAX_COLOR_CHANGE * (2 * torch.rand(3, count, 1, 1, generator=generator) - 1)
    saturation, contrast, brightness = changes.unbind()
    planes = planes.lerp(planes.mean(dim=0), 2 * saturation) * (1 + contrast)
    return (planes + _MIDDLE_VALUE * (1 + brightness)).permute(1, 2, 3, 0)
