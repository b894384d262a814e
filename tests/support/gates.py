"""Replaces or observes the secret tests of the gate in a validator of this process."""

from mirelay.validation import gate
from mirelay.validation.public_checks import ROUNDING_TOLERANCE, check_public_limits


def script_gate(monkeypatch, find_finding=lambda **options: None):
    """`find_finding` receives the keywords of `judge_child`. With None, the child is accepted."""

    def judge_child(limits, sample, child, delta, gradient, **options):
        finding = check_public_limits(limits, sample.parent, child, delta.norm, ROUNDING_TOLERANCE)
        return finding or find_finding(**options) or gate.Acceptance(100, child)

    monkeypatch.setattr(gate, "judge_child", judge_child)
