"""Runs the phases of `network init`: reports their progress, and saves their results."""

import pickle
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from mirelay.protocol.types import T
from mirelay.storage.files import write_file_atomically

_MAX_UNFINISHED_SHARE = 0.95  # A phase can exceed its expected cost.
_MIN_EXTRAPOLATED_SHARE = 0.05


class Progress(NamedTuple):
    label: str
    share: float  # Only the last report of a phase has 1.
    elapsed_s: float
    remaining_s: float | None
    is_restored: bool = False


ProgressCallback = Callable[[Progress], None]


class PhaseRunner:
    """A cost is a number of examples that pass forward through the model."""

    def __init__(self, on_progress: ProgressCallback = lambda progress: None) -> None:
        self._on_progress = on_progress
        self._directory: Path | None = None
        self._digest = blake3().digest()  # Of the inputs and of all results so far.
        self._label, self._start_time = "", 0.0
        self._cost = self._expected_cost = 0.0
        self._seconds_per_cost: float | None = None  # In the latest phase.

    def enable_saving(self, directory: Path, input_digest: bytes) -> None:
        """`directory` must be private. `input_digest` covers everything that the phases read."""
        self._directory, self._digest = directory, input_digest

    @contextmanager
    def track_phase(self, label: str, expected_cost: float = 0) -> Iterator[None]:
        """Report the progress of a phase that every run repeats."""
        self._label, self._start_time = label, time.monotonic()
        self._cost, self._expected_cost = 0, expected_cost
        try:
            self.add_cost(0)
            yield
        finally:
            self._label = ""
        self._on_progress(Progress(label, 1.0, time.monotonic() - self._start_time, 0.0))

    def run_phase(self, label: str, expected_cost: float, compute_result: Callable[[], T]) -> T:
        """Reuse a saved result only if the inputs and all earlier results are the same."""
        if self._directory is None:
            with self.track_phase(label, expected_cost):
                return compute_result()
        key = blake3(label.encode(), key=self._digest).digest()
        path = self._directory / blake3(label.encode()).hexdigest(8)
        saved = path.read_bytes() if path.exists() else b""
        self._digest = blake3(content := saved[len(key) :], key=key).digest()
        if saved.startswith(self._digest):
            self._on_progress(Progress(label, 1.0, 0.0, 0.0, is_restored=True))
            result: T = pickle.loads(content)
            return result
        with self.track_phase(label, expected_cost):
            content = pickle.dumps(result := compute_result())
            self._digest = blake3(content, key=key).digest()
            write_file_atomically(path, self._digest + content, mode=0o600)
        return result

    def add_cost(self, cost: float) -> None:
        if not self._label:
            return
        self._cost += cost
        elapsed_s, share, remaining_s = time.monotonic() - self._start_time, 0.0, None
        if self._expected_cost:
            total_cost = max(self._expected_cost, self._cost / _MAX_UNFINISHED_SHARE)
            if (share := self._cost / total_cost) >= _MIN_EXTRAPOLATED_SHARE:
                self._seconds_per_cost = elapsed_s / self._cost
            if self._seconds_per_cost is not None:
                remaining_s = (total_cost - self._cost) * self._seconds_per_cost
        self._on_progress(Progress(self._label, share, elapsed_s, remaining_s))
