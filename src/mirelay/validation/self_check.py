"""The checks that a contributor runs before submitting. They need neither torch nor data."""

import dataclasses

import numpy as np

from mirelay.validation.blocks import Block, map_blocks
from mirelay.validation.calibration import Calibration
from mirelay.validation.findings import EXCESS_REASON_CODES, Finding
from mirelay.validation.weight_checks import check_weights
from mirelay.weights.model_weights import Weights

_SHRINK_FACTORS = (0.9, 0.7, 0.5, 0.35, 0.25)
_CODEC_MARGIN = 0.9  # Encoding the result again changes its norms by a few percent.


def run_self_check(calibration: Calibration, parent: Weights, child: Weights) -> Finding | None:
    """Return the finding with which the gate would reject `child`, the decoded weights."""
    return check_weights(calibration, parent, child)


def shrink_delta(
    calibration: Calibration, parent: Weights, child: Weights
) -> tuple[Weights, float] | None:
    """Return weights between `parent` and `child` that fit the limits, and the delta's factor.

    If the running statistics of `parent` are stale, no factor may fit the limits on buffers.
    The buffers are then clipped, and later turns apply the rest of their change.
    """
    if shrunk := _search_factors(calibration, parent, child):
        return shrunk
    finding = check_weights(calibration, parent, child)
    if finding is None or finding.reason_code not in EXCESS_REASON_CODES:
        return None
    return _search_factors(calibration, parent, _clip_buffers(calibration, parent, child))


def _search_factors(
    calibration: Calibration, parent: Weights, child: Weights
) -> tuple[Weights, float] | None:
    finding = check_weights(calibration, parent, child)
    for factor in _SHRINK_FACTORS:
        if finding is not None and finding.reason_code not in EXCESS_REASON_CODES:
            break
        finding = check_weights(calibration, parent, _scale_delta(parent, child, factor))
        if finding is None:
            return _scale_delta(parent, child, _CODEC_MARGIN * factor), _CODEC_MARGIN * factor
    return None


def _clip_buffers(calibration: Calibration, parent: Weights, child: Weights) -> Weights:
    """Clip each float element to its limit in the metric of `compute_buffer_changes`."""
    buffers = dict(child.buffers)
    for name, buffer in child.buffers.items():
        if buffer.dtype.kind == "f" and (limit := calibration.max_buffer_changes[name]):
            center = np.arcsinh(parent.buffers[name].astype(np.float64))
            clipped = np.clip(buffer, np.sinh(center - limit), np.sinh(center + limit))
            buffers[name] = np.asarray(clipped, buffer.dtype)
    return dataclasses.replace(child, buffers=buffers)


def _scale_delta(parent: Weights, child: Weights, factor: float) -> Weights:
    result = child.allocate_child()

    def write_block(block: Block) -> None:
        before, after = parent.parameters[block.span], child.parameters[block.span]
        result.parameters[block.span] = before + np.float32(factor) * (after - before)

    map_blocks(write_block, parent.manifest)
    for name, buffer in result.buffers.items():
        if buffer.dtype.kind == "f":
            buffer[...] = parent.buffers[name] + factor * (buffer - parent.buffers[name])
    return result
