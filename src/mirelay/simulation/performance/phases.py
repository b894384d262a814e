"""The phases of each honest account's first kept turn, from its device's start to its pay."""

import itertools
from collections import defaultdict

from mirelay.simulation.history import DeviceStateChanged, History
from mirelay.simulation.performance.steps import list_kept_turns
from mirelay.simulation.performance.throughput import Distribution, summarize_values
from mirelay.simulation.progress import RunProgress

_PHASES = ("preparing", "queued", "called", "member", "handoff", "audit", "window")


def summarize_phases(progress: RunProgress, history: History) -> dict[str, Distribution | None]:
    times_s: dict[str, dict[str, float]] = defaultdict(dict)  # By account and state: the first.
    for record in history.select_records(DeviceStateChanged):
        times_s[record.account_id].setdefault(record.state, record.time_s)
    durations_s = defaultdict(list)
    for kept in list_kept_turns(progress, history):
        turn = kept.progress
        if not (states := times_s.pop(turn.assignment.account_id, None)):
            continue
        bounds_s = (
            min(states.values()),
            progress.ticket_times_s[turn.assignment.account_id],
            states.get("called", turn.assigned_s),
            turn.assigned_s,
            kept.records[-1].start_s,
            turn.decided_s,
            turn.audited_s,
            turn.settled_s,
        )
        for phase, (start_s, end_s) in zip(_PHASES, itertools.pairwise(bounds_s), strict=True):
            if start_s is not None and end_s is not None:
                durations_s[phase].append(max(end_s - start_s, 0.0))
    return {phase: summarize_values(values) for phase, values in durations_s.items()}
