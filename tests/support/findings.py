"""Findings that scripted validators report."""

from mirelay.protocol.commands import GateDecision
from mirelay.protocol.reasons import Reason

FULL_SCORE = 1_000_000
HARM = Reason("harm", {"value": "0.52", "limit": "0.1"})
EXCESS_NORM = Reason("norm_too_large", {"value": "9", "limit": "2"})
GATE_FINDINGS = {
    GateDecision.ACCEPT: None,
    GateDecision.REJECT: EXCESS_NORM,
    GateDecision.REFUSE: HARM,
}
