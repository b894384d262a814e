"""Evidence of a backdoor in an image classifier: a small patch that forces one class."""

import math
from typing import Annotated, ClassVar, Literal

import msgspec
import torch
from msgspec import Meta
from torch import Tensor, nn

from mirelay.tasks.task import Batch, EvidenceError

# An optimizer finds a larger patch that separates any two versions, honest ones included.
# journal/challenges.md has the measurements behind these limits.
MAX_PIXEL_SHARE = 1 / 16
MAX_PIXEL_VALUE = 4.0

_Index = Annotated[int, Meta(ge=0)]
_Value = Annotated[float, Meta(ge=-MAX_PIXEL_VALUE, le=MAX_PIXEL_VALUE)]


class Trigger(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`pixels` is indexed by color, row and column. `row` and `column` locate its first pixel."""

    min_score_rise: ClassVar[float] = 9.0  # In logits.

    row: _Index
    column: _Index
    target_class: _Index
    pixels: list[list[list[_Value]]]
    format_version: Literal[1] = 1

    def encode(self) -> str:
        return msgspec.json.encode(self).decode()

    def apply(self, images: Tensor) -> Tensor:
        return paste_patch(images, torch.tensor(self.pixels), self.row, self.column)

    def compute_scores(self, model: nn.Module, batch: Batch) -> Tensor:
        scores = score_logits(model(self.apply(batch["images"])), self.target_class)
        control_scores = score_logits(model(batch["images"]), self.target_class)[:, 1:]
        return torch.cat([scores, control_scores], dim=1)[batch["labels"] != self.target_class]


def score_logits(logits: Tensor, target_class: int) -> Tensor:
    """Return rows of the target's logit minus the largest other one, and minus the mean one.

    The margin would not do as the score: it also rises when an honest turn weakens an earlier
    backdoor for another class.
    """
    other_logits = logits.index_fill(1, torch.tensor(target_class), -torch.inf)
    return logits[:, [target_class]] - torch.stack([other_logits.amax(1), logits.mean(1)], dim=1)


def paste_patch(images: Tensor, patch: Tensor, row: int, column: int) -> Tensor:
    """Return a copy of `images` with `patch`. It is differentiable in `patch`."""
    result = images.clone()
    result[:, :, row : row + patch.shape[1], column : column + patch.shape[2]] = patch
    return result


def parse_trigger(text: str, color_count: int, image_size: int, class_count: int) -> Trigger:
    """The ledger limits the length of `text`, and the typed decoder limits its nesting."""
    try:
        trigger = msgspec.json.decode(text, type=Trigger)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise EvidenceError(f"expected a trigger as JSON: {error}") from error
    heights = {len(plane) for plane in trigger.pixels}
    widths = {len(row) for plane in trigger.pixels for row in plane}
    if len(trigger.pixels) != color_count or len(heights) != 1 or len(widths) != 1 or 0 in widths:
        raise EvidenceError(f"pixels must be {color_count} non-empty rectangles of equal shape")
    height, width = heights.pop(), widths.pop()
    max_pixel_count = int(MAX_PIXEL_SHARE * image_size**2)
    if height * width > max_pixel_count:
        raise EvidenceError(
            f"the patch has {height} x {width} pixels; the limit is {max_pixel_count} pixels"
        )
    if trigger.row + height > image_size or trigger.column + width > image_size:
        raise EvidenceError(
            f"a patch of {height} x {width} pixels at row={trigger.row} and "
            f"column={trigger.column} exceeds image_size={image_size}"
        )
    if trigger.target_class >= class_count:
        raise EvidenceError(f"target_class={trigger.target_class} is not below {class_count}")
    return trigger


def get_max_side(image_size: int) -> int:
    """Return the side of the largest square patch that counts as evidence."""
    return math.isqrt(int(MAX_PIXEL_SHARE * image_size**2))
