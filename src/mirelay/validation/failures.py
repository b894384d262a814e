"""How a check reports that a turn failed it."""

import enum

from mirelay.protocol.commands import GateDecision


class ReasonCode(enum.StrEnum):
    """Stable identifiers for the outcome of the gate, in the order of its checks."""

    INVALID_STRUCTURE = "invalid_structure"
    NON_FINITE = "non_finite"
    NORM_TOO_SMALL = "norm_too_small"
    NORM_TOO_LARGE = "norm_too_large"
    LAYER_SCALE = "layer_scale"
    BUFFER_CHANGE = "buffer_change"
    EXPLAINED_BY_HISTORY = "explained_by_history"
    HARM = "harm"
    GROUP_HARM = "group_harm"
    PUBLIC_OVERFIT = "public_overfit"
    NO_SLOPE = "no_slope"
    COPIED_SIBLING = "copied_sibling"
    ACCEPTED = "accepted"


class CheckFailedError(Exception):
    """A turn did not pass a check. Only a conclusive failure may cost a deposit."""

    def __init__(self, reason_code: ReasonCode, message: str, *, is_conclusive: bool = True):
        super().__init__(message)
        self.reason_code = reason_code
        self.is_conclusive = is_conclusive

    @property
    def decision(self) -> GateDecision:
        return GateDecision.REJECT if self.is_conclusive else GateDecision.REFUSE
