"""Divides each handoff gap into phases.

A gap lasts from the last step of one kept turn to the next kept turn's first step on the head.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from mirelay.simulation.history import History, TurnSent
from mirelay.simulation.performance.steps import KeptTurn

_PHASES = ("encode", "upload", "commit", "gate", "follow")


class PhaseSummary(msgspec.Struct, frozen=True):
    mean_s: float
    p50_s: float
    max_s: float


class HandoffSummary(msgspec.Struct, frozen=True, kw_only=True):
    """A handoff is direct if no other turn submitted during it."""

    direct_count: int
    direct_total_s: float
    interrupted_count: int
    interrupted_total_s: float
    phases: dict[str, PhaseSummary]  # Of direct handoffs. The means sum to their mean gap.


class Handoff(NamedTuple):
    previous: KeptTurn
    turn: KeptTurn

    @property
    def start_s(self) -> float:
        return self.previous.records[-1].end_s

    @property
    def end_s(self) -> float:
        records = self.turn.records
        return next(item.start_s for item in records if item.version == records[-1].version)

    @property
    def is_direct(self) -> bool:
        return self.turn.progress.submission_number == self.previous.progress.submission_number + 1


def list_handoffs(turns: Sequence[KeptTurn]) -> list[Handoff]:
    return list(itertools.starmap(Handoff, itertools.pairwise(turns)))


def summarize_handoffs(turns: Sequence[KeptTurn], history: History) -> HandoffSummary:
    deliveries = {item.turn_id: item for item in history.select_records(TurnSent)}
    handoffs = list_handoffs(turns)
    durations_s = [
        _compute_phases(item, deliveries[item.previous.progress.assignment.turn_id])
        for item in handoffs
        if item.is_direct
    ]
    interrupted_gaps_s = [item.end_s - item.start_s for item in handoffs if not item.is_direct]
    return HandoffSummary(
        direct_count=len(durations_s),
        direct_total_s=sum(map(sum, durations_s)),
        interrupted_count=len(interrupted_gaps_s),
        interrupted_total_s=sum(interrupted_gaps_s),
        phases={
            phase: PhaseSummary(float(np.mean(values)), float(np.median(values)), max(values))
            for phase, values in zip(_PHASES, zip(*durations_s, strict=True), strict=False)
        },
    )


def _compute_phases(handoff: Handoff, delivery: TurnSent) -> list[float]:
    """The harness may see an event later than the successor does, so each time is clamped."""
    turn, start_s, end_s = handoff.previous.progress, handoff.start_s, handoff.end_s
    times_s = (start_s, delivery.encoded_s, delivery.uploaded_s, turn.submitted_s, turn.decided_s)
    bounds_s = itertools.accumulate((min(time_s or start_s, end_s) for time_s in times_s), max)
    return [later - earlier for earlier, later in itertools.pairwise([*bounds_s, end_s])]
