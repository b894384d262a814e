"""The part of the report on the honest contributors: their data and fees."""

from collections.abc import Sequence

import msgspec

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
    was_holder: bool
    outcome: str
    reason_code: str
    fee: int
    is_refused: bool
    is_scaled: bool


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
    """List the honest turns that lost credits, were refused, or were scaled down."""
    scaled_ids = {record.turn_id for record in history.select_records(DeltaScaled)}
    return [
        PenalizedTurn(
            turn_id=turn_id,
            account_id=turn.assignment.account_id,
            was_holder=turn.was_holder,
            outcome=turn.settlement.outcome.value,
            reason_code=turn.settlement.reason_code,
            fee=turn.settlement.forfeited,
            is_refused=turn.is_refused,
            is_scaled=turn_id in scaled_ids,
        )
        for turn_id, turn in progress.turns.items()
        if turn.behavior == HONEST
        and turn.settlement
        and (turn.settlement.forfeited or turn.is_refused or turn_id in scaled_ids)
    ]
