"""The part of the report that explains its speed."""

import math
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from mirelay.simulation.history import (
    AccountCreated,
    History,
    PollsCounted,
    ReadsTimed,
    SurgeEnded,
    TurnSent,
    TurnTrained,
)
from mirelay.simulation.performance.handoffs import HandoffSummary, summarize_handoffs
from mirelay.simulation.performance.hardware import draw_link_factor
from mirelay.simulation.progress import RunProgress, TurnProgress
from mirelay.simulation.scenario import HONEST, Scenario

SECONDS_PER_HOUR = 3600


class ReadSummary(msgspec.Struct, frozen=True):
    count: int
    per_second: float
    latency_p50_s: float
    latency_p99_s: float
    latency_max_s: float


class WaitingSummary(msgspec.Struct, frozen=True):
    """Bytes are TLS records in both directions, of a sample of the waiting clients."""

    polls_per_second: float
    mean_bytes_per_hour: float
    max_bytes_per_hour: float


class SurgeSummary(msgspec.Struct, frozen=True):
    """Rates are the honest training time of the surviving lineage, per second."""

    chain_rate: float
    chain_rate_before: float | None
    reconnected_count: int
    reconnect_p50_s: float | None
    reconnect_max_s: float | None
    download_bytes: int
    download_count: int


class PerformanceSummary(msgspec.Struct, frozen=True, kw_only=True):
    """docs/performance.md defines each field."""

    handoffs: HandoffSummary
    honest_step_count: int
    surviving_step_count: int
    max_upload_bytes: int | None
    discarded_honest_share: float | None
    unpaid_honest_share: float | None
    slowest_quarter_turn_ratio: float | None
    reads: ReadSummary | None
    waiting: WaitingSummary | None
    surge: SurgeSummary | None


def summarize_performance(
    scenario: Scenario, progress: RunProgress, history: History, start_s: float, elapsed_s: float
) -> PerformanceSummary:
    end_s = start_s + elapsed_s
    turns = list(progress.turns.values())
    honest_turns = [turn for turn in turns if turn.behavior == HONEST]
    discarded_share, unpaid_share = _compute_discarded_shares(honest_turns, progress, history)
    trainings = _list_surviving_trainings(honest_turns, progress, history)
    return PerformanceSummary(
        handoffs=summarize_handoffs(turns, history),
        honest_step_count=sum(item.step_count for item in history.select_records(TurnTrained)),
        surviving_step_count=sum(item.step_count for item in trainings),
        max_upload_bytes=max(
            (record.upload_bytes for record in history.select_records(TurnSent)), default=None
        ),
        discarded_honest_share=discarded_share,
        unpaid_honest_share=unpaid_share,
        slowest_quarter_turn_ratio=_compute_slowest_quarter_ratio(scenario, honest_turns, history),
        reads=_summarize_reads(history, start_s, end_s),
        waiting=_summarize_waiting(history, start_s, end_s),
        surge=_summarize_surge(trainings, history, start_s),
    )


def _list_surviving_trainings(
    honest_turns: Sequence[TurnProgress], progress: RunProgress, history: History
) -> list[TurnTrained]:
    lineage = set(progress.lineage)
    turn_ids = {
        turn.assignment.turn_id
        for turn in honest_turns
        if turn.acceptance and turn.acceptance.version in lineage
    }
    return [item for item in history.select_records(TurnTrained) if item.turn_id in turn_ids]


def _compute_discarded_shares(
    honest_turns: Sequence[TurnProgress], progress: RunProgress, history: History
) -> tuple[float | None, float | None]:
    """Return the shares of all honest training that are discarded, and discarded without a fee.

    Provisional training that never became a turn is in both. A holder who was killed left no
    record, and counts for as long as her turn lasted.
    """
    durations_s: dict[int | None, float] = defaultdict(float)  # By turn id.
    for record in history.select_records(TurnTrained):
        durations_s[record.turn_id] += record.end_s - record.start_s
    surviving_versions = set(progress.lineage)
    total_s = discarded_s = unpaid_s = durations_s[None]
    for turn in honest_turns:
        held_s = (turn.decided_s or turn.assigned_s) - turn.assigned_s
        duration_s = durations_s.get(turn.assignment.turn_id, held_s)
        total_s += duration_s
        if turn.acceptance is None or turn.acceptance.version not in surviving_versions:
            discarded_s += duration_s
            unpaid_s += 0.0 if turn.has_standby_fee else duration_s
    return (discarded_s / total_s, unpaid_s / total_s) if total_s else (None, None)


def _compute_slowest_quarter_ratio(
    scenario: Scenario, honest_turns: Sequence[TurnProgress], history: History
) -> float | None:
    """Return the slowest links' share of the accepted honest turns, over their fair share."""
    holder_ids = [turn.assignment.account_id for turn in honest_turns if turn.acceptance]
    if scenario.links is None or scenario.links.spread == 0 or not holder_ids:
        return None
    accounts = [item for item in history.select_records(AccountCreated) if item.behavior == HONEST]
    indices = sorted(range(len(accounts)), key=lambda index: draw_link_factor(scenario, index))
    slow_ids = {accounts[index].account_id for index in indices[: math.ceil(len(accounts) / 4)]}
    turn_share = sum(account_id in slow_ids for account_id in holder_ids) / len(holder_ids)
    return turn_share / (len(slow_ids) / len(accounts))


def _summarize_reads(history: History, start_s: float, end_s: float) -> ReadSummary | None:
    latencies_us = [
        latency_us
        for record in history.select_records(ReadsTimed)
        if start_s < record.time_s <= end_s
        for latency_us in record.latencies_us
    ]
    if not latencies_us:
        return None
    p50_s, p99_s, max_s = (np.percentile(latencies_us, [50, 99, 100]) / 1e6).tolist()
    count = len(latencies_us)
    return ReadSummary(count, count / (end_s - start_s), p50_s, p99_s, max_s)


def _summarize_waiting(history: History, start_s: float, end_s: float) -> WaitingSummary | None:
    records_by_process = defaultdict(list)
    for record in history.select_records(PollsCounted):
        if start_s <= record.time_s <= end_s:
            records_by_process[record.process_name].append(record)
    poll_rate, byte_rates = 0.0, []
    for records in records_by_process.values():
        first, last = records[0], records[-1]
        if elapsed_s := last.time_s - first.time_s:
            poll_rate += (last.poll_count - first.poll_count) / elapsed_s
            byte_rates += [
                (end - start) / elapsed_s * SECONDS_PER_HOUR
                for start, end in zip(first.byte_counts, last.byte_counts, strict=True)
            ]
    if not byte_rates:
        return None
    return WaitingSummary(poll_rate, sum(byte_rates) / len(byte_rates), max(byte_rates))


def _summarize_surge(
    trainings: Sequence[TurnTrained], history: History, start_s: float
) -> SurgeSummary | None:
    if not (records := history.select_records(SurgeEnded)):
        return None

    def compute_rate(from_s: float, to_s: float) -> float:
        overlaps_s = (min(item.end_s, to_s) - max(item.start_s, from_s) for item in trainings)
        return sum(max(overlap_s, 0) for overlap_s in overlaps_s) / (to_s - from_s)

    surge_start_s = min(record.start_s for record in records)
    delays_s = [delay_ms / 1000 for record in records for delay_ms in record.reconnect_delays_ms]
    return SurgeSummary(
        chain_rate=compute_rate(surge_start_s, max(record.end_s for record in records)),
        chain_rate_before=compute_rate(start_s, surge_start_s) if surge_start_s > start_s else None,
        reconnected_count=len(delays_s),
        reconnect_p50_s=float(np.median(delays_s)) if delays_s else None,
        reconnect_max_s=max(delays_s, default=None),
        download_bytes=sum(record.download_bytes for record in records),
        download_count=sum(record.download_count for record in records),
    )
