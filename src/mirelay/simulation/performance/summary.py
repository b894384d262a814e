"""The part of the report that explains its speed."""

import functools
import math
from collections import defaultdict
from collections.abc import Callable, Sequence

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
    UploadStarted,
)
from mirelay.simulation.performance.hardware import draw_cpu_speed, draw_link_factor
from mirelay.simulation.performance.steps import compute_busy_share, list_kept_turns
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
    """A rate is the utilization during an interval."""

    chain_rate: float
    chain_rate_before: float | None
    reconnected_count: int
    reconnect_p50_s: float | None
    reconnect_max_s: float | None
    download_bytes: int
    download_count: int


class PerformanceSummary(msgspec.Struct, frozen=True, kw_only=True):
    """journal/reference-details.md defines each field."""

    honest_step_count: int
    surviving_step_count: int
    max_upload_bytes: int | None
    mean_upload_bytes: float | None
    upload_count: int
    wasted_upload_count: int
    slowest_quarter_turn_ratio: float | None
    slowest_cpu_quarter_turn_ratio: float | None
    reads: ReadSummary | None
    waiting: WaitingSummary | None
    surge: SurgeSummary | None


def summarize_performance(
    scenario: Scenario, progress: RunProgress, history: History, start_s: float, elapsed_s: float
) -> PerformanceSummary:
    end_s = start_s + elapsed_s
    honest_turns = [turn for turn in progress.turns.values() if turn.behavior == HONEST]
    kept_turns = list_kept_turns(progress, history)
    trainings = [record for turn in kept_turns for record in turn.records]
    upload_sizes = [record.upload_bytes for record in history.select_records(TurnSent)]
    upload_count = len(history.select_records(UploadStarted))
    compute_ratio = functools.partial(
        _compute_slowest_quarter_ratio, scenario, honest_turns, history
    )
    return PerformanceSummary(
        honest_step_count=sum(item.step_count for item in history.select_records(TurnTrained)),
        surviving_step_count=sum(item.step_count for item in trainings),
        max_upload_bytes=max(upload_sizes, default=None),
        mean_upload_bytes=float(np.mean(upload_sizes)) if upload_sizes else None,
        upload_count=upload_count,
        wasted_upload_count=upload_count
        - sum(turn.submitted_s is not None for turn in honest_turns),
        slowest_quarter_turn_ratio=compute_ratio(draw_link_factor),
        slowest_cpu_quarter_turn_ratio=compute_ratio(draw_cpu_speed),
        reads=_summarize_reads(history, start_s, end_s),
        waiting=_summarize_waiting(history, start_s, end_s),
        surge=_summarize_surge(trainings, history, start_s),
    )


def _compute_slowest_quarter_ratio(
    scenario: Scenario,
    honest_turns: Sequence[TurnProgress],
    history: History,
    draw_speed: Callable[[Scenario, int], float],
) -> float | None:
    """Return the slowest accounts' share of the accepted honest turns, over their fair share."""
    holder_ids = [turn.assignment.account_id for turn in honest_turns if turn.acceptance]
    accounts = [item for item in history.select_records(AccountCreated) if item.behavior == HONEST]
    speeds = [draw_speed(scenario, index) for index in range(len(accounts))]
    if len(set(speeds)) <= 1 or not holder_ids:
        return None
    indices = sorted(range(len(accounts)), key=speeds.__getitem__)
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
    surge_start_s = min(record.start_s for record in records)
    delays_s = [delay_ms / 1000 for record in records for delay_ms in record.reconnect_delays_ms]
    return SurgeSummary(
        chain_rate=compute_busy_share(
            trainings, surge_start_s, max(record.end_s for record in records)
        ),
        chain_rate_before=compute_busy_share(trainings, start_s, surge_start_s)
        if surge_start_s > start_s
        else None,
        reconnected_count=len(delays_s),
        reconnect_p50_s=float(np.median(delays_s)) if delays_s else None,
        reconnect_max_s=max(delays_s, default=None),
        download_bytes=sum(record.download_bytes for record in records),
        download_count=sum(record.download_count for record in records),
    )
