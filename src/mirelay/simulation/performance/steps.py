"""Selects the honest steps that reached the surviving lineage."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from mirelay.simulation.history import History, TurnTrained
from mirelay.simulation.progress import RunProgress, TurnProgress
from mirelay.simulation.scenario import HONEST


@dataclass(frozen=True)
class KeptTurn:
    version: int
    progress: TurnProgress
    records: list[TurnTrained]  # In order. Training that a restart discarded is omitted.

    @property
    def example_count(self) -> int:
        return self.records[-1].example_count


def list_kept_turns(progress: RunProgress, history: History) -> list[KeptTurn]:
    """Return the honest turns of the surviving lineage, oldest first."""
    sessions: dict[int, list[TurnTrained]] = defaultdict(list)  # The last one of each turn.
    for record in sorted(history.select_records(TurnTrained), key=lambda item: item.start_s):
        records = sessions[record.turn_id]
        if records and records[0].session_start_s != record.session_start_s:
            records.clear()
        records.append(record)
    lineage = set(progress.lineage)
    turns = [
        KeptTurn(turn.acceptance.version, turn, sessions[turn_id])
        for turn_id, turn in progress.turns.items()
        if turn.behavior == HONEST and turn.acceptance and turn.acceptance.version in lineage
    ]
    return sorted(turns, key=lambda turn: turn.version)


def compute_busy_share(records: Iterable[TurnTrained], start_s: float, end_s: float) -> float:
    """Return the share of the interval that at least one record covers."""
    total_s, covered_s = 0.0, start_s
    for record in sorted(records, key=lambda item: item.start_s):
        total_s += max(0.0, min(record.end_s, end_s) - max(record.start_s, covered_s))
        covered_s = max(covered_s, record.end_s)
    return total_s / (end_s - start_s)
