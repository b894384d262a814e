"""Divides each handoff gap into phases, from the records of the two holders."""

import itertools
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from mirelay.simulation.checker.exchanges import get_head_version
from mirelay.simulation.history import Exchange, History, TurnSent, TurnTrained, VersionPrepared
from mirelay.simulation.progress import TurnProgress
from mirelay.simulation.scenario import HONEST

_DOWNLOAD_PATH_PREFIXES = ("/v1/blobs/", "/v1/versions/")


class PhaseSummary(msgspec.Struct, frozen=True):
    mean_s: float
    p50_s: float
    max_s: float


class HandoffSummary(msgspec.Struct, frozen=True, kw_only=True):
    """A handoff is direct if no other turn lies between its two accepted honest turns."""

    direct_count: int
    direct_total_s: float
    interrupted_count: int
    interrupted_total_s: float
    phases: dict[str, PhaseSummary]  # Of direct handoffs. The means sum to their mean gap.


def summarize_handoffs(turns: Sequence[TurnProgress], history: History) -> HandoffSummary:
    records = _HandoffRecords(history)
    direct_gaps_s, interrupted_gaps_s = [], []
    durations_s = defaultdict(list)
    accepted = [turn for turn in turns if turn.acceptance and turn.behavior == HONEST]
    for previous, turn in itertools.pairwise(accepted):
        previous_id, turn_id = previous.assignment.turn_id, turn.assignment.turn_id
        gap_s = records.trainings[turn_id].start_s - records.trainings[previous_id].end_s
        if turn_id != previous_id + 1:
            interrupted_gaps_s.append(gap_s)
            continue
        direct_gaps_s.append(gap_s)
        for phase, duration_s in records.compute_phases(previous_id, turn).items():
            durations_s[phase].append(duration_s)
    return HandoffSummary(
        direct_count=len(direct_gaps_s),
        direct_total_s=sum(direct_gaps_s),
        interrupted_count=len(interrupted_gaps_s),
        interrupted_total_s=sum(interrupted_gaps_s),
        phases={
            phase: PhaseSummary(float(np.mean(values)), float(np.median(values)), max(values))
            for phase, values in durations_s.items()
        },
    )


class _HandoffRecords:
    def __init__(self, history: History) -> None:
        self.trainings = {item.turn_id: item for item in history.select_records(TurnTrained)}
        self._submissions = {item.turn_id: item for item in history.select_records(TurnSent)}
        self._preparations = {
            (item.account_id, item.version): item
            for item in history.select_records(VersionPrepared)
        }
        self._version_seen_s: dict[int | None, float] = {}  # First seen by any client.
        self._turn_seen_s: dict[int, float] = {}  # First seen by the holder.
        self._download_times_s: dict[str, list[float]] = defaultdict(list)  # By client id.
        exchanges = [item for item in history.select_records(Exchange) if item.status in (200, 206)]
        for item in sorted(exchanges, key=lambda item: item.received_s):
            self._version_seen_s.setdefault(get_head_version(item), item.received_s)
            if item.path == "/v1/presence" and (turn := item.response.get("turn")):
                self._turn_seen_s.setdefault(turn["turn_id"], item.received_s)
            elif item.path.startswith(_DOWNLOAD_PATH_PREFIXES):
                self._download_times_s[item.client_id].append(item.received_s)

    def compute_phases(self, previous_id: int, turn: TurnProgress) -> dict[str, float]:
        """Return durations that sum to the gap, or none if a killed holder left no record."""
        assignment = turn.assignment
        sent = self._submissions.get(previous_id)
        prepared = self._preparations.get((assignment.account_id, assignment.parent_version))
        if sent is None or prepared is None:
            return {}
        time_s = self.trainings[previous_id].end_s
        end_s = self.trainings[assignment.turn_id].start_s
        download_times_s = self._download_times_s[prepared.client_id]
        end_times_s = {
            "encode": time_s + sent.encode_duration_s,
            "self_check": sent.upload_start_s,
            "upload": sent.uploaded_s,
            "commit": sent.committed_s,
            "gate": self._version_seen_s[assignment.parent_version],
            "call": prepared.start_s,
            "download": max((s for s in download_times_s if s <= prepared.end_s), default=0.0),
            "apply": prepared.end_s,
            "assignment": self._turn_seen_s[assignment.turn_id],
            "first_step": end_s,
        }
        durations_s = {}
        for phase, phase_end_s in end_times_s.items():
            # Where phases overlap, the earlier one gets the time.
            durations_s[phase] = min(max(phase_end_s, time_s), end_s) - time_s
            time_s += durations_s[phase]
        return durations_s
