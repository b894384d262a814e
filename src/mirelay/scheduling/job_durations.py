"""Finds the validators whose jobs delay the chain (journal/slow-machines.md)."""

import itertools
import statistics
from collections import defaultdict, deque
from collections.abc import Mapping

from mirelay.ledger.state import LedgerState

_SAMPLE_COUNT = 2  # One job can be slow because of its submission or an empty cache.
_MAX_SAMPLE_AGE_MS = 3_600_000
_GAP_COUNT, _MIN_GAP_COUNT = 16, 8


def measure_version_gap_ms(state: LedgerState) -> float | None:
    """Return the median time between the recent turns' versions, or None if there are too few."""
    times_ms = [
        state.turns[version.turn_id].accepted_ms or 0
        for version in state.versions[max(len(state.versions) - _GAP_COUNT - 1, 0) :]
        if version.turn_id is not None
    ]
    gaps_ms = [end_ms - start_ms for start_ms, end_ms in itertools.pairwise(times_ms)]
    return statistics.median(gaps_ms) if len(gaps_ms) >= _MIN_GAP_COUNT else None


class JobDurations:
    """Of one kind of job."""

    def __init__(self) -> None:
        self._samples: dict[int, deque[tuple[int, int]]] = defaultdict(
            lambda: deque(maxlen=_SAMPLE_COUNT)
        )
        self._fastest_ms: deque[int] = deque(maxlen=_GAP_COUNT)  # Of each recent job.
        self.median_ms: float | None = None

    def record_job(self, start_times_ms: Mapping[int, int], end_ms: int) -> None:
        """`start_times_ms` has the validators that were running it when its verdict arrived."""
        for validator_index, start_ms in start_times_ms.items():
            self._samples[validator_index].append((start_ms, end_ms))
        self._fastest_ms.append(end_ms - max(start_times_ms.values()))
        self.median_ms = statistics.median(self._fastest_ms)

    def find_slow_validators(
        self,
        indexes: set[int],
        time_ms: int,
        limit_ms: float,
        *,
        tries_unmeasured: bool,
        min_slowdown_factor: int = 4,
    ) -> set[int]:
        """Return those whose latest jobs exceed `limit_ms`, and far exceed those of another.

        With `tries_unmeasured`, a validator without enough recent jobs counts as fast.
        """
        durations_ms = {}
        for index in indexes:
            if values := self._list_durations(index, time_ms):
                durations_ms[index] = values
            elif tries_unmeasured:
                durations_ms[index] = [0]
        fastest_ms = min(map(max, durations_ms.values()), default=0)
        limit_ms = max(limit_ms, min_slowdown_factor * fastest_ms)
        return {index for index, values in durations_ms.items() if min(values) > limit_ms}

    def _list_durations(self, index: int, time_ms: int) -> list[int]:
        """Return none unless the validator has enough recent samples."""
        samples = self._samples[index]
        if len(samples) < _SAMPLE_COUNT or time_ms - samples[0][1] >= _MAX_SAMPLE_AGE_MS:
            return []
        return [end_ms - start_ms for start_ms, end_ms in samples]
