"""When the held-out metrics are published, and how coarsely (journal/published-metrics.md)."""

from msgspec import UNSET

from mirelay.protocol.records import Evaluation
from mirelay.protocol.types import MAX_INTEGER, MICROS_PER_UNIT, to_micros

_MIN_INTERVAL = 16
_MAX_PENDING_VERSION_COUNT = 512
_EARLY_VERSIONS = (4, 8)
_SIGNIFICANT_BIT_COUNT = 4
_MAX_WORD_ERROR_RATE = 1000  # Insertions can raise it above 1.


def is_evaluated_version(version: int) -> bool:
    """From version 128 on there are eight per doubling, so their number is logarithmic."""
    interval = max((1 << version.bit_length()) >> _SIGNIFICANT_BIT_COUNT, _MIN_INTERVAL)
    return version in _EARLY_VERSIONS or version % interval == 0


def replaces_evaluation(version: int, pending_version: int | None) -> bool:
    """An evaluation can outlast the schedule's interval, and would then never be published."""
    pending_version = pending_version or 0
    is_overdue = version - pending_version >= min(pending_version, _MAX_PENDING_VERSION_COUNT)
    return is_overdue and is_evaluated_version(version)


def create_evaluation(
    version: int,
    version_count: int,
    loss: float,
    accuracy: float | None = None,
    word_error_rate: float | None = None,
) -> Evaluation:
    """Round `loss` to three significant digits, and the rates to whole percentages."""
    is_representable = abs(loss) < MAX_INTEGER / MICROS_PER_UNIT / 2
    return Evaluation(
        version,
        version_count,
        to_micros(float(f"{loss:.3g}")) if is_representable else None,
        round(100 * accuracy) if accuracy is not None and 0 <= accuracy <= 1 else None,
        round(100 * word_error_rate)
        if word_error_rate is not None and 0 <= word_error_rate <= _MAX_WORD_ERROR_RATE
        else UNSET,
    )


def describe_evaluation(evaluation: Evaluation) -> str:
    loss_micros = evaluation.loss_micros
    text = "not finite" if loss_micros is None else f"{loss_micros / MICROS_PER_UNIT:g}"
    if evaluation.accuracy_percent is not None:
        text += f", accuracy {evaluation.accuracy_percent}%"
    if evaluation.word_error_percent is not UNSET:
        text += f", word error rate {evaluation.word_error_percent}%"
    return f"held-out loss {text}, as exported at version {evaluation.version}"
