"""Divides each handoff gap into phases, from the records of the two holders."""

import itertools
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from mirelay.contributor.work import Milestone
from mirelay.simulation.history import History, MilestoneReached, TurnTrained
from mirelay.simulation.progress import TurnProgress
from mirelay.simulation.scenario import HONEST

# The phases in order, with the milestone that ends each, and whether it lies on the critical path
# of a provisional start (True), of a start after the gate (False), or of both (None).
_PHASES: dict[str, tuple[Milestone, bool | None]] = {
    "encode": (Milestone.ENCODED, None),
    "upload": (Milestone.UPLOADED, None),
    "self_check": (Milestone.CHECKED, False),
    "commit": (Milestone.SUBMITTED, False),
    "gate": (Milestone.ANNOUNCED, False),
    "key_release": (Milestone.ANNOUNCED, True),
    "download": (Milestone.DOWNLOADED, None),
    "apply": (Milestone.APPLIED, None),
    "assignment": (Milestone.ASSIGNED, False),
}


class PhaseSummary(msgspec.Struct, frozen=True):
    mean_s: float
    p50_s: float
    max_s: float


class HandoffSummary(msgspec.Struct, frozen=True, kw_only=True):
    """A handoff is direct if it did not wait for a failed turn."""

    direct_count: int
    provisional_count: int  # The direct handoffs that did not wait for the gate either.
    direct_total_s: float
    interrupted_count: int
    interrupted_total_s: float
    phases: dict[str, PhaseSummary]  # Of direct handoffs. The means sum to their mean gap.


def summarize_handoffs(turns: Sequence[TurnProgress], history: History) -> HandoffSummary:
    trainings = {item.turn_id: item for item in history.select_records(TurnTrained)}
    milestones = _MilestoneTimes(history)
    first_turns = {turn.assignment.parent_version: turn for turn in reversed(turns)}
    direct_gaps_s, interrupted_gaps_s = [], []
    provisional_count = 0
    durations_s = defaultdict(list)
    accepted = [turn for turn in turns if turn.acceptance and turn.behavior == HONEST]
    for previous, turn in itertools.pairwise(accepted):
        end_s = trainings[previous.assignment.turn_id].end_s
        training = trainings[turn.assignment.turn_id]
        parent_version = turn.assignment.parent_version
        first_turn = first_turns[parent_version]
        if (
            previous.assignment.is_standby
            or parent_version != previous.assignment.parent_version + 1
            or (turn is not first_turn and training.start_s > first_turn.assigned_s)
        ):
            interrupted_gaps_s.append(training.start_s - end_s)
            continue
        direct_gaps_s.append(training.start_s - end_s)
        provisional_count += training.is_provisional
        for phase, duration_s in milestones.compute_phases(previous, turn, end_s, training).items():
            durations_s[phase].append(duration_s)
    return HandoffSummary(
        direct_count=len(direct_gaps_s),
        provisional_count=provisional_count,
        direct_total_s=sum(direct_gaps_s),
        interrupted_count=len(interrupted_gaps_s),
        interrupted_total_s=sum(interrupted_gaps_s),
        phases={
            phase: PhaseSummary(float(np.mean(values)), float(np.median(values)), max(values))
            for phase, values in durations_s.items()
        },
    )


class _MilestoneTimes:
    def __init__(self, history: History) -> None:
        self._times_s: dict[tuple[str, str, str], list[float]] = defaultdict(list)
        for item in history.select_records(MilestoneReached):
            self._times_s[item.account_id, item.weights_hash, item.milestone].append(item.time_s)

    def compute_phases(
        self, previous: TurnProgress, turn: TurnProgress, time_s: float, training: TurnTrained
    ) -> dict[str, float]:
        """Return durations that sum to the gap from `time_s` to the start of `training`.

        A phase without a record gives its time to the next, and overlapping ones to the earlier.
        """
        durations_s = {}
        for phase, (milestone, is_provisional) in _PHASES.items():
            is_holder_phase = phase in ("encode", "upload", "self_check", "commit")
            account_id = (previous if is_holder_phase else turn).assignment.account_id
            times_s = self._times_s[account_id, turn.assignment.parent_hash, milestone]
            is_on_path = is_provisional in (None, training.is_provisional)
            end_s = min(times_s, default=time_s) if is_on_path else time_s
            durations_s[phase] = min(max(end_s, time_s), training.start_s) - time_s
            time_s += durations_s[phase]
        return durations_s | {"first_step": training.start_s - time_s}
