"""The handoff gaps of a run.

A gap lasts from the last step of one kept turn to the next kept turn's first step on the head.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

from mirelay.simulation.performance.steps import KeptTurn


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


def list_handoffs(turns: Sequence[KeptTurn]) -> list[Handoff]:
    return list(itertools.starmap(Handoff, itertools.pairwise(turns)))
