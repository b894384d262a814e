"""The result of a failed check. Importing this module does not import torch."""

import enum
import math
from dataclasses import dataclass

_MAX_MAGNITUDE = 1e9  # The ledger stores millionths as integers.


class ReasonCode(enum.StrEnum):
    """Stable identifiers for the outcome of the gate."""

    INVALID_STRUCTURE = "invalid_structure"
    NON_FINITE = "non_finite"
    NORM_TOO_SMALL = "norm_too_small"
    NORM_TOO_LARGE = "norm_too_large"
    BUFFER_CHANGE = "buffer_change"
    COPIED_DELTA = "copied_delta"
    LOW_CONFIDENCE = "low_confidence"
    NON_FINITE_LOSS = "non_finite_loss"
    HARM = "harm"
    NO_BENEFIT = "no_benefit"


_EXACT_REASON_CODES = {
    ReasonCode.NORM_TOO_LARGE,
    ReasonCode.BUFFER_CHANGE,
    ReasonCode.INVALID_STRUCTURE,
    ReasonCode.NON_FINITE,
    ReasonCode.NORM_TOO_SMALL,
}


@dataclass(frozen=True)
class Finding:
    """Only a public check has a `value` and a `limit`."""

    reason_code: ReasonCode
    value: float = 0.0
    limit: float = 0.0
    tensor_name: str | None = None

    def __post_init__(self) -> None:
        for name in ("value", "limit"):
            number = getattr(self, name)
            if not abs(number) <= _MAX_MAGNITUDE:
                number = math.copysign(_MAX_MAGNITUDE, number)
            object.__setattr__(self, name, float(f"{number:.4g}"))

    @property
    def is_exact(self) -> bool:
        """Whether the check reads only public data, so that the self-check has the same result."""
        return self.reason_code in _EXACT_REASON_CODES
