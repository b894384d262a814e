"""The settings of a metric. Importing this module does not import torch."""

from typing import Annotated

import msgspec

_Strength = Annotated[float, msgspec.Meta(ge=0, le=1e4)]


class MetricSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    input_strength: _Strength = 5.0
    output_strength: _Strength = 1.0
    rank: Annotated[int, msgspec.Meta(ge=1, le=4096)] = 64


DEFAULT_METRIC_SETTINGS = MetricSettings()
