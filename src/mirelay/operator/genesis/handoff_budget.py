"""Derives a network's pace from the cost of one handoff (journal/derived-parameters.md)."""

import math
from typing import NamedTuple

from msgspec.structs import replace

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.protocol.network import DEFAULT_PIPELINE_DEPTH, Parameters
from mirelay.weights.manifest import Manifest
from mirelay.weights.segment import get_turn_byte_budget

_TARGET_UPLOAD_S = 1.2
_MIN_CENTIBITS, _MAX_CENTIBITS = 60, 225  # Fewer lose accuracy, and more gain none.
_MIN_INTERVAL_S = 1
_MAX_DERIVED_DEPTH = 10  # At 16, a chat model lost a point (journal/derived-parameters.md).
_MIN_DEFAULT_TURN_S, _MIN_DEFAULT_DEPTH = 20, 5
# A member computes most of a longer step before its slot.
_MAX_UNSPLIT_STEP_S, _SPLIT_STEP_SHARE = 0.2, 1 / 4
# Admission is faster than the handoff, so that a member is ready for each slot.
_INTERVAL_HANDOFF_SHARE = 0.8
_SLOT_MARGIN_FACTOR = 1.25
# Lets a contributor split a turn into several segments, each with its own header and buffers.
_UPLOAD_HEADROOM_FACTOR = 2
_DOWNLINK_UPLINK_RATIO = 5
# Measured across three sites, and on 4 cores.
_PROTOCOL_S, _CODEC_S_PER_PARAMETER, _GATE_S_PER_PARAMETER = 0.35, 6e-9, 10e-9


class HandoffBudget(NamedTuple):
    parameters: Parameters
    turn_bytes: int
    handoff_ms: int  # From one version to the next, if a member is ready.


def derive_handoff_budget(
    specification: NetworkSpecification, manifest: Manifest, step_ms: int = 0
) -> HandoffBudget:
    """A value that `specification` sets is kept. `step_ms` does not affect a segment's size."""
    uplink_bits_per_s, count = 1e6 * specification.uplink_mbit_s, max(manifest.parameter_count, 1)
    centibits = round(100 * _TARGET_UPLOAD_S * uplink_bits_per_s / count)
    specification = _add_defaults(
        specification, centibits_per_parameter=min(max(centibits, _MIN_CENTIBITS), _MAX_CENTIBITS)
    )
    bits_per_parameter = specification.create_uncalibrated_parameters().bits_per_parameter
    turn_bytes = get_turn_byte_budget(manifest, bits_per_parameter)
    transfer_s = 8 * turn_bytes / uplink_bits_per_s * (1 + 1 / _DOWNLINK_UPLINK_RATIO)
    delivery_s, step_s = transfer_s + _CODEC_S_PER_PARAMETER * count, step_ms / 1000
    last_step_s = max(min(step_s, _MAX_UNSPLIT_STEP_S), _SPLIT_STEP_SHARE * step_s)
    handoff_s = delivery_s + last_step_s + _PROTOCOL_S + _GATE_S_PER_PARAMETER * count
    interval_ms = round(1000 * max(_INTERVAL_HANDOFF_SHARE * handoff_s, _MIN_INTERVAL_S))
    if specification.turn_seconds is None:
        turn_s = max(math.ceil(_MIN_DEFAULT_DEPTH * interval_ms / 1000), _MIN_DEFAULT_TURN_S)
        specification = replace(specification, turn_seconds=turn_s)
    depth = specification.create_uncalibrated_parameters().turn_duration_ms // interval_ms
    specification = _add_defaults(
        specification, pipeline_depth=min(max(depth, DEFAULT_PIPELINE_DEPTH), _MAX_DERIVED_DEPTH)
    )
    max_upload_bytes = _UPLOAD_HEADROOM_FACTOR * turn_bytes
    parameters = specification.create_parameters(max_upload_bytes=max_upload_bytes)
    if "slot_ms" not in specification.parameters:
        # It has room for a whole step, because a slow device needs that long for the rest of one.
        slot_ms = round(1000 * _SLOT_MARGIN_FACTOR * (delivery_s + step_s))
        slot_ms = min(slot_ms, parameters.turn_timeout_ms)
        parameters = replace(parameters, slot_ms=max(parameters.slot_ms, slot_ms))
    return HandoffBudget(parameters, turn_bytes, round(1000 * handoff_s))


def _add_defaults(specification: NetworkSpecification, **values: int) -> NetworkSpecification:
    return replace(specification, parameters=values | specification.parameters)
