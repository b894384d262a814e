"""The part of the report on the honest contributors: their data, their pace and their losses."""

from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from mirelay.simulation.baselines.summary import BaselineSummary
from mirelay.simulation.history import CollectionServed, DeltaScaled, History, VersionScored
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.scenario import HONEST


class CollectionSummary(msgspec.Struct, frozen=True):
    count: int
    example_count: int
    refused_count: int  # Too small for a turn, or on a device that is too slow.
    refused_example_count: int
    used_count: int  # Their contributors were assigned a turn.
    is_exhausted: bool


class QualityGap(msgspec.Struct, frozen=True):
    """The final scores of pooled training, minus those of the network."""

    test_loss: float
    metrics: dict[str, float]


class PenalizedTurn(msgspec.Struct, frozen=True):
    turn_id: int
    account_id: str
    outcome: str
    reason_code: str
    forfeited: int
    is_refused: bool
    is_scaled: bool


class HonestPace(msgspec.Struct, frozen=True):
    """Rates omit the first and the last tenth of the acceptances, when the queue is not steady."""

    acceptances_per_interval: float
    scripted_turn_share: float  # Of the assignments.
    max_gap_intervals: float  # Between any two consecutive honest acceptances.


def measure_honest_pace(progress: RunProgress, interval_s: float) -> HonestPace | None:
    turns = progress.turns.values()
    times_s = sorted(t.decided_s or 0 for t in turns if t.behavior == HONEST and t.acceptance)
    margin = len(times_s) // 10
    steady_s = times_s[margin : len(times_s) - margin] or [0]
    assigned = [turn for turn in turns if steady_s[0] <= turn.assigned_s < steady_s[-1]]
    if not assigned:
        return None
    return HonestPace(
        acceptances_per_interval=interval_s / float(np.diff(steady_s).mean()),
        scripted_turn_share=sum(turn.behavior != HONEST for turn in assigned) / len(assigned),
        max_gap_intervals=float(np.diff(times_s).max()) / interval_s,
    )


def count_dropped_turns(progress: RunProgress) -> dict[str, int]:
    """Count the honest turns that ended without a version, by the code of their first reason."""
    return dict(
        Counter(
            closed.reasons[0].code if closed.reasons else closed.reason_code
            for turn in progress.turns.values()
            if turn.behavior == HONEST and not turn.acceptance and (closed := turn.settlement)
        )
    )


def summarize_collections(
    sizes: Sequence[int], progress: RunProgress, history: History
) -> CollectionSummary | None:
    if not sizes:
        return None
    served = history.select_records(CollectionServed)
    refused_sizes = [sizes[record.index] for record in served if record.is_refused]
    account_ids = {
        turn.assignment.account_id for turn in progress.turns.values() if turn.behavior == HONEST
    }
    return CollectionSummary(
        count=len(sizes),
        example_count=sum(sizes),
        refused_count=len(refused_sizes),
        refused_example_count=sum(refused_sizes),
        used_count=len(account_ids),
        is_exhausted=len(served) == len(sizes),
    )


def compute_quality_gap(pooled: BaselineSummary, final: VersionScored) -> QualityGap:
    metrics = {name: pooled.final_metrics[name] - value for name, value in final.metrics.items()}
    return QualityGap(pooled.final_test_loss - final.test_loss, metrics)


def list_penalized_turns(progress: RunProgress, history: History) -> list[PenalizedTurn]:
    """List the honest turns that lost credits, were refused, or were scaled by client or gate."""
    scaled_ids = {record.turn_id for record in history.select_records(DeltaScaled)}
    scaled_ids.update(
        turn_id
        for turn_id, turn in progress.turns.items()
        if turn.acceptance and turn.acceptance.scale_percent
    )
    return [
        PenalizedTurn(
            turn_id=turn_id,
            account_id=turn.assignment.account_id,
            outcome=turn.settlement.outcome.value,
            reason_code=turn.settlement.reason_code,
            forfeited=turn.settlement.forfeited,
            is_refused=turn.is_refused,
            is_scaled=turn_id in scaled_ids,
        )
        for turn_id, turn in progress.turns.items()
        if turn.behavior == HONEST
        and turn.settlement
        and (turn.settlement.forfeited or turn.is_refused or turn_id in scaled_ids)
    ]
