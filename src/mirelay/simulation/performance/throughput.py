"""The rate at which honest people are paid, the parts of its serial path, and its costs."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from mirelay.protocol.network import Role
from mirelay.simulation.history import (
    DownloadCounted,
    FaultInjected,
    History,
    StorageMeasured,
    TurnSent,
)
from mirelay.simulation.performance.resources import compute_cpu_duration_s
from mirelay.simulation.performance.steps import KeptTurn, list_kept_turns
from mirelay.simulation.performance.summary import SECONDS_PER_HOUR
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.scenario import HONEST

_SERIAL_PARTS = ("failures", "follow", "steps", "encode", "upload", "commit", "gate")


class Distribution(msgspec.Struct, frozen=True):
    mean: float
    p50: float
    p90: float
    p99: float
    max: float


class FaultGap(msgspec.Struct, frozen=True):
    kind: str
    target: str
    node_names: tuple[str, ...]
    gap_s: float  # The longest gap between two versions that overlaps the fault.


class ThroughputSummary(msgspec.Struct, frozen=True, kw_only=True):
    """docs/performance.md defines each field."""

    paid_account_count: int
    unpaid_account_count: int
    paid_accounts_per_hour: float
    version_gap_s: Distribution | None
    serial_path_s: dict[str, Distribution | None]
    fault_gaps: list[FaultGap]
    validator_cpu_ratio: float | None
    replica_bytes_per_day: float | None
    download_bytes: Distribution | None


def list_version_times(progress: RunProgress) -> dict[int, float]:
    """Return the time of each turn's version. That of version 0 is the first assignment."""
    turns = progress.turns.values()
    times_s = {turn.acceptance.version: turn.decided_s or 0.0 for turn in turns if turn.acceptance}
    return {0: next(iter(turns)).assigned_s} | dict(sorted(times_s.items()))


def summarize_throughput(
    progress: RunProgress, history: History, elapsed_s: float
) -> ThroughputSummary:
    turns, times_s = list_kept_turns(progress, history), list(list_version_times(progress).values())
    intervals_s = list(itertools.pairwise(times_s))
    rewards: dict[str, int] = defaultdict(int)
    for turn in (item.progress for item in turns):
        rewards[turn.assignment.account_id] += turn.settlement.reward if turn.settlement else 0
    paid_count = sum(reward > 0 for reward in rewards.values())
    validator_cpu_s, contributor_cpu_s = (
        compute_cpu_duration_s(history, role, times_s[0]) for role in (Role.VALIDATOR, HONEST)
    )
    downloads = history.select_records(DownloadCounted)
    return ThroughputSummary(
        paid_account_count=paid_count,
        unpaid_account_count=len(rewards) - paid_count,
        paid_accounts_per_hour=paid_count / elapsed_s * SECONDS_PER_HOUR,
        version_gap_s=summarize_values(np.diff(times_s).tolist()),
        serial_path_s=summarize_serial_path(turns, progress, history),
        fault_gaps=[
            _measure_fault_gap(fault, intervals_s)
            for fault in history.select_records(FaultInjected)
            if fault.has_fired
        ],
        validator_cpu_ratio=validator_cpu_s / contributor_cpu_s if contributor_cpu_s else None,
        replica_bytes_per_day=_compute_daily_growth(history, times_s[0], times_s[-1]),
        download_bytes=summarize_values(
            [item.byte_count for item in downloads if item.account_id in rewards]
        ),
    )


def summarize_values(values: Sequence[float]) -> Distribution | None:
    if not values:
        return None
    return Distribution(float(np.mean(values)), *np.percentile(values, [50, 90, 99, 100]).tolist())


def summarize_serial_path(
    turns: Sequence[KeptTurn], progress: RunProgress, history: History
) -> dict[str, Distribution | None]:
    """The harness may see an event later than a contributor does, so each time is clamped.

    The time until the last verdict on another submission for the same parent is `failures`.
    """
    deliveries = {item.turn_id: item for item in history.select_records(TurnSent)}
    intervals_s = itertools.pairwise(list_version_times(progress).values())
    start_times_s = {end_s: start_s for start_s, end_s in intervals_s}
    failure_times_s = [
        item.decided_s
        for item in progress.turns.values()
        if item.submitted_s and item.decided_s and not item.acceptance
    ]
    durations_s = defaultdict(list)
    for turn in turns:
        sent, end_s = deliveries.get(turn.progress.assignment.turn_id), turn.progress.decided_s
        if sent is None or end_s is None:
            continue
        steps = [item for item in turn.records if item.version == turn.records[-1].version]
        failure_s = max((item for item in failure_times_s if item <= end_s), default=0.0)
        times_s = [start_times_s[end_s], failure_s, steps[0].start_s, steps[-1].end_s]
        times_s += [sent.encoded_s, sent.uploaded_s, turn.progress.submitted_s or end_s, end_s]
        bounds_s = np.maximum.accumulate(np.minimum(times_s, end_s))
        for part, duration_s in zip(_SERIAL_PARTS, np.diff(bounds_s).tolist(), strict=True):
            durations_s[part].append(duration_s)
    return {part: summarize_values(values) for part, values in durations_s.items()}


def _measure_fault_gap(
    fault: FaultInjected, intervals_s: Sequence[tuple[float, float]]
) -> FaultGap:
    gaps_s = [
        end - start for start, end in intervals_s if start < fault.end_s and end > fault.start_s
    ]
    return FaultGap(fault.kind, fault.target, fault.node_names, max(gaps_s, default=0.0))


def _compute_daily_growth(history: History, start_s: float, end_s: float) -> float | None:
    """Return the largest least-squares slope of a replica's size, which varies with snapshots."""
    samples = defaultdict(list)
    for item in history.select_records(StorageMeasured):
        if start_s <= item.time_s <= end_s:
            samples[item.replica_id].append((item.time_s - start_s, item.byte_count))
    slopes = [
        statistics.linear_regression(*zip(*points, strict=True)).slope
        for points in samples.values()
        if len(points) > 1
    ]
    return 24 * SECONDS_PER_HOUR * max(slopes) if slopes else None
