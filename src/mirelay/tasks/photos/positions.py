"""Adapts the position embeddings of a checkpoint to another `image_size`."""

import math

import torch
from torch import Tensor
from torch.nn import functional


def resample_positions(positions: Tensor, side: int) -> Tensor:
    """Interpolate shape (1, 1 + n**2, width) to n = `side`, and keep the class token's embedding.

    A tensor of any other shape is returned unchanged, for the checkpoint's check to name.
    """
    if positions.ndim != 3 or len(positions) != 1 or not positions[:, 1:].numel():
        return positions
    patch_count = positions.shape[1] - 1
    old_side = math.isqrt(patch_count)
    if old_side**2 != patch_count or old_side == side:
        return positions
    grid = positions[:, 1:].float().reshape(1, old_side, old_side, -1).permute(0, 3, 1, 2)
    grid = functional.interpolate(grid, (side, side), mode="bicubic", antialias=True)
    return torch.cat([positions[:, :1].float(), grid.flatten(2).transpose(1, 2)], dim=1)
