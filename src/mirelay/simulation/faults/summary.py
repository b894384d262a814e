"""The part of the report that describes a run's faults and what they cost."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np

from mirelay.protocol.records import Outcome
from mirelay.simulation.checker.exchanges import get_acknowledged_index, select_requests
from mirelay.simulation.faults.settings import FaultKind
from mirelay.simulation.history import FaultInjected, History, MajorityOutage, ProcessExit
from mirelay.simulation.load.background import LOAD_CLIENT_PREFIX
from mirelay.simulation.progress import RunProgress, TurnProgress
from mirelay.simulation.scenario import HONEST

_LEADER_LOSS_KINDS = (FaultKind.KILL, FaultKind.PAUSE, FaultKind.PARTITION)
_TRACEBACK_MARKER = "Traceback (most recent call last):"


class LeaderLossSummary(msgspec.Struct, frozen=True):
    count: int
    commit_delay_p50_s: float
    commit_delay_p95_s: float
    commit_delay_max_s: float
    honest_turn_count: int  # In progress when the leader was lost.
    surviving_turn_count: int  # Submitted and not voided.


class FaultSummary(msgspec.Struct, frozen=True, kw_only=True):
    count: int
    counts_by_kind: dict[str, int]
    counts_by_target: dict[str, int]
    counts_by_trigger: dict[str, int]
    ineffective_count: int
    elapsed_s: float
    accepted_turn_count: int
    max_acceptance_gap_s: float
    acknowledged_request_count: int
    majority_outage_count: int
    majority_outage_s: float
    expected_exit_count: int
    leader_losses: dict[str, LeaderLossSummary]


def summarize_faults(history: History, progress: RunProgress) -> FaultSummary | None:
    records = history.select_records(FaultInjected)
    if not records:
        return None
    faults = [fault for fault in records if fault.has_fired]
    outages = history.select_records(MajorityOutage)
    start_s, end_s = min(f.start_s for f in records), max(f.end_s for f in records)
    acceptance_times_s = [
        turn.decided_s
        for turn in progress.turns.values()
        if turn.acceptance and turn.decided_s and start_s <= turn.decided_s <= end_s
    ]
    commits = sorted(_iterate_load_commits(history))
    return FaultSummary(
        count=len(faults),
        counts_by_kind=dict(Counter(fault.kind for fault in faults).most_common()),
        counts_by_target=dict(Counter(fault.target for fault in faults).most_common()),
        counts_by_trigger=dict(Counter(fault.trigger for fault in faults).most_common()),
        ineffective_count=len(records) - len(faults),
        elapsed_s=end_s - start_s,
        accepted_turn_count=len(acceptance_times_s),
        max_acceptance_gap_s=max(
            b - a for a, b in itertools.pairwise([start_s, *acceptance_times_s, end_s])
        ),
        acknowledged_request_count=len(commits),
        majority_outage_count=len(outages),
        majority_outage_s=sum(outage.end_s - outage.start_s for outage in outages),
        expected_exit_count=sum(item.is_expected for item in history.select_records(ProcessExit)),
        leader_losses=_summarize_leader_losses(faults, outages, commits, progress),
    )


def find_process_failures(history: History, log_directory: Path) -> list[str]:
    """Describe each exit that no fault explains, and each log that has a traceback."""
    failures = [
        f"{item.node_name} exited with code {item.exit_code}"
        for item in history.select_records(ProcessExit)
        if not item.is_expected
    ]
    for path in sorted(log_directory.glob("*.log")):
        if count := path.read_text(errors="replace").count(_TRACEBACK_MARKER):
            failures.append(f"{path} has {count} tracebacks")
    return failures


def _iterate_load_commits(history: History) -> Iterator[tuple[float, float]]:
    """Yield the times of the first attempt and of the first receipt of each background write."""
    for attempts in select_requests(history).values():
        receipt_times_s = [a.received_s for a in attempts if get_acknowledged_index(a) is not None]
        if receipt_times_s and attempts[0].client_id.startswith(LOAD_CLIENT_PREFIX):
            yield min(attempt.sent_s for attempt in attempts), min(receipt_times_s)


def _summarize_leader_losses(
    faults: Sequence[FaultInjected],
    outages: Sequence[MajorityOutage],
    commits: Sequence[tuple[float, float]],
    progress: RunProgress,
) -> dict[str, LeaderLossSummary]:
    """The delay runs from the fault to the receipt of the first write that was sent after it."""
    delays_s: dict[str, list[float]] = defaultdict(list)
    turns: dict[str, list[TurnProgress]] = defaultdict(list)
    for fault in faults:
        index = bisect.bisect_left(commits, (fault.start_s,))
        if fault.kind in _LEADER_LOSS_KINDS and fault.is_leader_affected and index < len(commits):
            receipt_s = commits[index][1]
            if not any(o.start_s < receipt_s and fault.start_s < o.end_s for o in outages):
                delays_s[fault.kind].append(receipt_s - fault.start_s)
                pending_turns = (progress.turns[turn_id] for turn_id in fault.pending_turn_ids)
                turns[fault.kind] += [turn for turn in pending_turns if turn.behavior == HONEST]
    return {
        kind: LeaderLossSummary(
            count=len(values),
            commit_delay_p50_s=float(np.percentile(values, 50)),
            commit_delay_p95_s=float(np.percentile(values, 95)),
            commit_delay_max_s=max(values),
            honest_turn_count=len(turns[kind]),
            surviving_turn_count=sum(
                turn.submitted_s is not None and turn.outcome is not Outcome.VOIDED
                for turn in turns[kind]
            ),
        )
        for kind, values in delays_s.items()
    }
