"""Divides a delta into two segments, of which only the second depends on the parent.

The first is uploaded while the member computes the second (journal/two-segments.md).
"""

from typing import NamedTuple

from mirelay.weights.chunk_codec import list_chunks
from mirelay.weights.manifest import Manifest
from mirelay.weights.segment import get_minimum_segment_size, get_turn_byte_budget

_MIN_TRAILING_SHARE = 1 / 8  # Of the parameters.
_MAX_FIXED_BYTE_SHARE = 0.1  # Of a turn's bytes. Each segment repeats the fixed ones.


class SegmentPlan(NamedTuple):
    byte_budget: int
    omitted_names: list[str]  # Of the parameters that the other segment changes.


class FirstSegment(NamedTuple):
    content: bytes  # Its header has yet to name the parent.
    norm: float
    example_ids: bytes
    next_plan: SegmentPlan


def list_trailing_names(manifest: Manifest) -> list[str]:
    """Return the parameters that the last step trains. They are the nearest to the output."""
    spans, max_start = (
        manifest.parameter_slices,
        (1 - _MIN_TRAILING_SHARE) * manifest.parameter_count,
    )
    return [name for name, span in spans.items() if span.stop > max_start]


def can_split_delta(manifest: Manifest, bits_per_parameter: float) -> bool:
    max_bytes = _MAX_FIXED_BYTE_SHARE * get_turn_byte_budget(manifest, bits_per_parameter)
    has_leading = len(list_trailing_names(manifest)) < len(manifest.parameter_slices)
    return has_leading and get_minimum_segment_size(manifest) <= max_bytes


def plan_segments(
    manifest: Manifest, bits_per_parameter: float, byte_share: float
) -> tuple[SegmentPlan, SegmentPlan]:
    """Both get equal bits per parameter, and together fit the budget of one segment."""
    fixed_bytes, trailing_names = get_minimum_segment_size(manifest), list_trailing_names(manifest)
    free_bytes = byte_share * (get_turn_byte_budget(manifest, bits_per_parameter) - 2 * fixed_bytes)
    chunks = [chunk for chunk in list_chunks(manifest) if not chunk.is_dense]
    trailing_count = sum(
        item.element_count for item in chunks if item.tensor_name in trailing_names
    )
    trailing_bytes = int(free_bytes * trailing_count / sum(item.element_count for item in chunks))
    leading_names = [name for name in manifest.parameter_slices if name not in trailing_names]
    return (
        SegmentPlan(fixed_bytes + int(free_bytes) - trailing_bytes, trailing_names),
        SegmentPlan(fixed_bytes + trailing_bytes, leading_names),
    )
