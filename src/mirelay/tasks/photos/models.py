"""Vision Transformers. The encoder's tensors have the names and shapes that timm uses.

`mirelay model export --code` copies this file, so it may import only PyTorch when it runs.
"""

from __future__ import annotations

from collections import OrderedDict
from typing import TYPE_CHECKING, cast

import torch
from torch import Generator, Tensor, nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

if TYPE_CHECKING:
    from mirelay.tasks.photos.options import Preset

COLOR_COUNT = 3

# In bfloat16, an optimized backend stores so little that this many times more blocks fit.
_COMPACT_STORAGE_FACTOR = 11

_NORM_EPSILON = 1e-6
_MLP_RATIO = 4
_PATCHES_PER_VISIBLE_PATCH = 4
_MIN_CONTRAST = 0.1


class Attention(nn.Module):
    def __init__(self, width: int, head_count: int, is_causal: bool) -> None:
        super().__init__()
        self._head_count = head_count
        self._is_causal = is_causal
        self.qkv = nn.Linear(width, 3 * width)
        self.proj = nn.Linear(width, width)

    def forward(self, tokens: Tensor) -> Tensor:
        heads = self.qkv(tokens).unflatten(2, (3, self._head_count, -1)).permute(2, 0, 3, 1, 4)
        queries, keys, values = heads
        mixed = functional.scaled_dot_product_attention(
            queries, keys, values, is_causal=self._is_causal
        )
        output: Tensor = self.proj(mixed.transpose(1, 2).flatten(2))
        return output


class Block(nn.Module):
    def __init__(self, width: int, head_count: int, *, is_causal: bool = False) -> None:
        super().__init__()
        self.norm1 = nn.LayerNorm(width, _NORM_EPSILON)
        self.attn = Attention(width, head_count, is_causal)
        self.norm2 = nn.LayerNorm(width, _NORM_EPSILON)
        hidden_size = _MLP_RATIO * width
        self.mlp = nn.Sequential(
            OrderedDict(
                fc1=nn.Linear(width, hidden_size), act=nn.GELU(), fc2=nn.Linear(hidden_size, width)
            )
        )

    def forward(self, tokens: Tensor) -> Tensor:
        tokens = tokens + self.attn(self.norm1(tokens))
        output: Tensor = tokens + self.mlp(self.norm2(tokens))
        return output


class Encoder(nn.Module):
    """Subclasses add a module named `head`, so that they can share checkpoints."""

    _is_optimized = False

    def __init__(self, preset: Preset) -> None:
        super().__init__()
        width, patch_size = preset.width, preset.patch_size
        self._max_stored_input_bytes = preset.max_stored_input_bytes
        self.patch_embed = nn.Sequential(
            OrderedDict(proj=nn.Conv2d(COLOR_COUNT, width, patch_size, stride=patch_size))
        )
        self.cls_token = nn.Parameter(0.02 * torch.randn(1, 1, width))
        positions = _encode_positions(preset.image_size // patch_size, width)
        self.pos_embed = nn.Parameter(functional.pad(positions, (0, 0, 1, 0))[None])
        self.blocks = nn.Sequential(*(Block(width, preset.head_count) for _ in range(preset.depth)))
        self.norm = nn.LayerNorm(width, _NORM_EPSILON)

    def set_optimized(self, is_optimized: bool) -> None:
        """Permit faster code, whose results differ only by rounding."""
        self._is_optimized = is_optimized

    def encode_images(self, images: Tensor, patch_indices: Tensor | None = None) -> Tensor:
        """Return the class token, followed by one token for each of `patch_indices`.

        `images` has shape (examples, 3, size, size) and values from -1 to 1.
        """
        tokens = self._apply_blocks(self._embed_images(images, patch_indices), len(self.blocks))
        output: Tensor = self.norm(tokens)
        return output

    def _embed_images(self, images: Tensor, patch_indices: Tensor | None = None) -> Tensor:
        tokens = self.patch_embed(images).flatten(2).transpose(1, 2) + self.pos_embed[:, 1:]
        if patch_indices is not None:
            tokens = tokens.take_along_dim(patch_indices[:, :, None], dim=1)
        class_tokens = (self.cls_token + self.pos_embed[:, :1]).expand(len(images), -1, -1)
        return torch.cat([class_tokens, tokens], dim=1)

    def _apply_blocks(self, tokens: Tensor, block_count: int) -> Tensor:
        max_bytes = self._max_stored_input_bytes
        if self._is_optimized and torch.is_autocast_enabled(tokens.device.type):
            max_bytes *= _COMPACT_STORAGE_FACTOR
        for index in range(block_count):
            if self.training and tokens.nbytes * (block_count - index) > max_bytes:
                tokens = checkpoint(self.blocks[index], tokens, use_reentrant=False)
            else:
                tokens = self.blocks[index](tokens)
        return tokens


class PhotoClassifier(Encoder):
    def __init__(self, preset: Preset, class_count: int) -> None:
        super().__init__(preset)
        self._head_count = preset.head_count
        self.head = nn.Linear(preset.width, class_count)
        self._initialize_like_trained_model()

    @torch.no_grad()
    def _initialize_like_trained_model(self) -> None:
        """Make filters respond to edges, and tokens attend to similar and near tokens.

        The attention weights approximate the mimetic initialization of Trockman and Kolter (2023).
        """
        filters = self.patch_embed.get_parameter("proj.weight")
        filters.sub_(filters.mean(dim=(2, 3), keepdim=True), alpha=0.8).mul_(2)
        self.pos_embed.mul_(2)
        for block in self.blocks:
            queries, keys, values = block.get_parameter("attn.qkv.weight").chunk(3)
            keys.copy_(queries.mul_(1.4))
            block.get_parameter("attn.proj.weight").sub_(values.T, alpha=0.7)

    def forward(self, images: Tensor) -> Tensor:
        encode = self._encode_class_token if self._is_optimized else self.encode_images
        logits: Tensor = self.head(encode(images)[:, 0])
        return logits

    def _encode_class_token(self, images: Tensor) -> Tensor:
        """Omit the last block's outputs for the patches, which the head does not read."""
        tokens = self._apply_blocks(self._embed_images(images), len(self.blocks) - 1)
        block = cast(Block, self.blocks[-1])
        heads = block.attn.qkv(block.norm1(tokens)).unflatten(2, (3, self._head_count, -1))
        queries, keys, values = heads.permute(2, 0, 3, 1, 4)
        mixed = functional.scaled_dot_product_attention(queries[:, :, :1], keys, values)
        token = tokens[:, :1] + block.attn.proj(mixed.transpose(1, 2).flatten(2))
        output: Tensor = self.norm(token + block.mlp(block.norm2(token)))
        return output


class PatchDecoder(nn.Module):
    """Interpolates the visible tokens by attention, and refines the result by convolution."""

    def __init__(self, preset: Preset) -> None:
        super().__init__()
        width, self._head_count = preset.width, preset.head_count
        side = self._side = preset.image_size // preset.patch_size
        self.queries = nn.Parameter(_encode_positions(side, width))
        self.key_values = nn.Linear(width, 2 * width)
        self.reduction = nn.Linear(width, width // 3)
        # The additional input channel marks the visible patches.
        self.convolutions = nn.Sequential(
            nn.Conv2d(width // 3 + 1, width // 2, kernel_size=3, padding=1),
            nn.GELU(),
            nn.Conv2d(width // 2, width, kernel_size=3, padding=1),
        )
        self.output = nn.Linear(width, COLOR_COUNT * preset.patch_size**2)
        # Each head prefers near patches, so that it interpolates from the first step on.
        coordinates = torch.cartesian_prod(torch.arange(side), torch.arange(side)).float()
        slopes = torch.logspace(1, -1, preset.head_count, base=2)
        distances = (coordinates[:, None] - coordinates).norm(dim=2)
        self._attention_bias = -slopes[:, None, None] * distances

    def forward(self, tokens: Tensor, visible_indices: Tensor, masked_indices: Tensor) -> Tensor:
        """`visible_indices` and `masked_indices` together must list every patch once."""
        estimates = self._interpolate_tokens(tokens, visible_indices, masked_indices)
        cells = torch.cat(
            [
                functional.pad(self.reduction(tokens), (0, 1), value=1.0),
                functional.pad(self.reduction(estimates), (0, 1), value=0.0),
            ],
            dim=1,
        )
        row_order = torch.cat([visible_indices, masked_indices], dim=1).argsort(dim=1)
        grid = cells.take_along_dim(row_order[:, :, None], dim=1).transpose(1, 2)
        grid = self.convolutions(torch.unflatten(grid, 2, (self._side, self._side)))
        corrections = grid.flatten(2).transpose(1, 2).take_along_dim(masked_indices[:, :, None], 1)
        pixels: Tensor = self.output(estimates + corrections)
        return pixels

    def _interpolate_tokens(
        self, tokens: Tensor, visible_indices: Tensor, masked_indices: Tensor
    ) -> Tensor:
        head_shape = (self._head_count, -1)
        queries = functional.embedding(masked_indices, self.queries)
        queries = torch.unflatten(queries, 2, head_shape).transpose(1, 2)
        keys, values = self.key_values(tokens).unflatten(2, (2, *head_shape)).permute(2, 0, 3, 1, 4)
        bias = self._attention_bias[:, masked_indices[:, :, None], visible_indices[:, None, :]]
        mixed = functional.scaled_dot_product_attention(queries, keys, values, bias.transpose(0, 1))
        return mixed.transpose(1, 2).flatten(2)


class MaskedAutoencoder(Encoder):
    """The encoder sees only the visible patches, which divides its cost by four."""

    def __init__(self, preset: Preset) -> None:
        super().__init__(preset)
        self.head = PatchDecoder(preset)

    def forward(self, images: Tensor, visible_indices: Tensor, masked_indices: Tensor) -> Tensor:
        """Return shape (examples, masked patches, 3 * patch_size**2). Patches are in row order."""
        tokens = self.encode_images(images, visible_indices)[:, 1:]
        pixels: Tensor = self.head(tokens, visible_indices, masked_indices)
        return pixels


def compute_masked_errors(
    model: nn.Module, images: Tensor, patch_size: int, generator: Generator
) -> Tensor:
    """Return mean absolute errors. Squares would let a few photos dominate the gate."""
    patches = functional.pixel_unshuffle(images, patch_size).flatten(2).transpose(1, 2)
    patches = torch.unflatten(patches, 2, (COLOR_COUNT, -1))
    order = torch.rand(patches.shape[:2], generator=generator).argsort(dim=1)
    visible_count = patches.shape[1] // _PATCHES_PER_VISIBLE_PATCH
    visible_indices, masked_indices = order[:, :visible_count], order[:, visible_count:]
    visible, targets = (
        patches.take_along_dim(indices[:, :, None, None], dim=1)
        for indices in (visible_indices, masked_indices)
    )
    # Standardizing stops the model from learning the exposure and tint of one collection.
    mean = visible.mean(dim=(1, 3), keepdim=True)
    scale = (visible - mean).std(dim=(1, 2, 3), keepdim=True) + _MIN_CONTRAST
    outputs: Tensor = model(
        (images - mean.transpose(1, 2)) / scale, visible_indices, masked_indices
    )
    return (mean + scale * outputs.view_as(targets) - targets).abs().mean(dim=(1, 2, 3))


def _encode_positions(side: int, width: int) -> Tensor:
    """Return the sines and cosines of each patch's row and column, with shape (side**2, width)."""
    coordinates = torch.cartesian_prod(torch.arange(side), torch.arange(side))
    angles = (coordinates[:, :, None] * torch.logspace(0, -1, width // 4)).flatten(1)
    return 0.3 * torch.cat([angles.sin(), angles.cos()], dim=1)
