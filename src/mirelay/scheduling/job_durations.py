"""Finds the validators whose jobs delay the chain (journal/bugs/F316-hung-validator.md)."""

from collections import defaultdict, deque

_SAMPLE_COUNT = 2  # One job can be slow because of its submission or an empty cache.
_MAX_SAMPLE_AGE_MS = 3_600_000
_MIN_SLOWDOWN_FACTOR = 4  # A gate reads 128 to 512 examples.


class JobDurations:
    """Of one kind of job."""

    def __init__(self) -> None:
        self._samples: dict[int, deque[tuple[int, int]]] = defaultdict(
            lambda: deque(maxlen=_SAMPLE_COUNT)
        )

    def record_job(self, validator_index: int, start_ms: int, end_ms: int) -> None:
        self._samples[validator_index].append((start_ms, end_ms))

    def find_slow_validators(
        self, indexes: set[int], time_ms: int, limit_ms: int, *, tries_unmeasured: bool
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
        limit_ms = max(limit_ms, _MIN_SLOWDOWN_FACTOR * fastest_ms)
        return {index for index, values in durations_ms.items() if min(values) > limit_ms}

    def _list_durations(self, index: int, time_ms: int) -> list[int]:
        """Return none unless the validator has enough recent samples."""
        samples = self._samples[index]
        if len(samples) < _SAMPLE_COUNT or time_ms - samples[0][1] >= _MAX_SAMPLE_AGE_MS:
            return []
        return [end_ms - start_ms for start_ms, end_ms in samples]
