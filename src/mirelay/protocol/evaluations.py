"""When the held-out metrics are published, and how coarsely (journal/published-metrics.md)."""

from mirelay.protocol.records import Evaluation
from mirelay.protocol.types import MAX_INTEGER, MICROS_PER_UNIT, to_micros

_MIN_INTERVAL = 16
_EARLY_VERSIONS = (4, 8)
_SIGNIFICANT_BIT_COUNT = 4


def is_evaluated_version(version: int) -> bool:
    """From version 128 on there are eight per doubling, so their number is logarithmic."""
    interval = max((1 << version.bit_length()) >> _SIGNIFICANT_BIT_COUNT, _MIN_INTERVAL)
    return version in _EARLY_VERSIONS or version % interval == 0


def create_evaluation(
    version: int, version_count: int, loss: float, accuracy: float | None
) -> Evaluation:
    """Round `loss` to two significant digits, and `accuracy` to a whole percentage."""
    is_representable = abs(loss) < MAX_INTEGER / MICROS_PER_UNIT / 2
    return Evaluation(
        version,
        version_count,
        to_micros(float(f"{loss:.2g}")) if is_representable else None,
        round(100 * accuracy) if accuracy is not None and 0 <= accuracy <= 1 else None,
    )


def describe_evaluation(evaluation: Evaluation) -> str:
    loss_micros, percent = evaluation.loss_micros, evaluation.accuracy_percent
    loss = "not finite" if loss_micros is None else f"{loss_micros / MICROS_PER_UNIT:g}"
    accuracy = "" if percent is None else f", accuracy {percent}%"
    return f"held-out loss {loss}{accuracy}, as exported at version {evaluation.version}"
