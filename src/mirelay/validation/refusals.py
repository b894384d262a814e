"""Decides whether a refused turn forfeits its deposit (journal/validation-rule.md)."""

from mirelay.validation.calibration import MAX_GATE_EXAMPLE_COUNT
from mirelay.validation.comparison import compare_versions
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.output_cache import HashedWeights, OutputCache

_OFFSETS = range(MAX_GATE_EXAMPLE_COUNT, MAX_GATE_EXAMPLE_COUNT + 128)


def confirm_refusal(
    cache: OutputCache, parent: HashedWeights, child: HashedWeights
) -> Finding | None:
    """Return a finding only for a non-finite loss, on examples that the gate never reads.

    No limit on a finite loss separates poison from honest training on out-of-distribution data.
    """
    if compare_versions(cache, parent, child, _OFFSETS).is_finite:
        return None
    return Finding(ReasonCode.NON_FINITE_LOSS)
