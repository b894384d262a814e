"""The figures that `network init` reports. Importing this module does not import torch."""

from mirelay.ledger.lineage import compute_retention_interval
from mirelay.protocol.api import SNAPSHOT_INTERVAL
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import Message

_DAY_MS = 86_400_000


class Quality(Message, frozen=True):
    """Measured on `secret_data`."""

    loss: float
    accuracy: float | None  # None if the task defines no accuracy.
    word_error_rate: float | None = None


class TrainingSummary(Message, frozen=True):
    """Training on the operator's own examples."""

    quality: Quality
    example_count: int
    epoch_count: float
    elapsed_s: float
    is_converged: bool  # False if the loss was still falling at `initial_training_seconds`.


class DailyEstimate(Message, frozen=True):
    """One full-size, fully paid turn per interval or per handoff, whichever is longer."""

    turn_count: int
    disk_bytes: int  # Of segments and checkpoints, on each replica.
    traffic_bytes: int  # Sent by all replicas together.
    reward_credits: int
    turn_bytes: int
    snapshot_bytes: int


def compute_daily_turn_count(parameters: Parameters) -> int:
    return _DAY_MS // parameters.interval_ms


def estimate_day(
    parameters: Parameters,
    *,
    turn_bytes: int,
    snapshot_bytes: int,
    node_count: int,
    handoff_ms: int = 0,
) -> DailyEstimate:
    """`node_count` counts replicas and validators. All but the leader download each turn."""
    turn_count = _DAY_MS // max(parameters.interval_ms, handoff_ms)
    # A contributor loads a snapshot and the versions after it, and then every version that is
    # accepted during the call and the turn.
    followed_count = parameters.call_count + parameters.pipeline_depth
    download_bytes = snapshot_bytes + (SNAPSHOT_INTERVAL // 2 + followed_count) * turn_bytes
    retention_interval = compute_retention_interval(snapshot_bytes, parameters)
    return DailyEstimate(
        turn_count=turn_count,
        disk_bytes=turn_count * (turn_bytes + snapshot_bytes // retention_interval),
        traffic_bytes=turn_count * (download_bytes + (node_count - 1) * turn_bytes),
        reward_credits=turn_count * parameters.max_reward,
        turn_bytes=turn_bytes,
        snapshot_bytes=snapshot_bytes,
    )
