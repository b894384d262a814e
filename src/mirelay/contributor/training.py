"""One training in progress, as the event loop and the training thread share it."""

import asyncio
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future

from mirelay.contributor.encoding import TurnEncoder
from mirelay.contributor.spilling import release_pages
from mirelay.contributor.work import Parent
from mirelay.tasks.task import Indices
from mirelay.weights.model_weights import Weights


class TrainingDiscardedError(Exception):
    """Ends the training thread."""


class Training:
    """It is provisional until `turn_id` has a result, and may have ended by then."""

    def __init__(self, parent: Parent, time_limit_s: float, indices: Indices) -> None:
        self.parent = parent
        self.time_limit_s = time_limit_s
        self.indices = indices
        self.turn_id: Future[int | None] = Future()
        self.stop_event = threading.Event()
        self.progress = 0.0
        self.step_count = 0
        self.elapsed_s = 0.0
        self._start_time = time.monotonic()
        self.encoder: TurnEncoder | None = None  # Segments need the turn id.
        self._is_discarded = False
        self._outcome: Future[tuple[Weights, bytes]] | None = None

    @property
    def elapsed_share(self) -> float:
        """Unlike `progress`, this also advances during a long step."""
        time_share = (time.monotonic() - self._start_time) / self.time_limit_s
        return min(max(self.progress, time_share), 1.0)

    @property
    def has_ended(self) -> bool:
        return self._outcome is None or self._outcome.done()

    def attach_outcome(self, outcome: Future[tuple[Weights, bytes]]) -> None:
        self._outcome = outcome

    async def take_result(self) -> tuple[Weights, bytes]:
        """Return the weights and the used example ids once, so that only the caller keeps them."""
        if self._outcome is None:
            raise RuntimeError("The training has no result: it was taken, or never started.")
        result = await asyncio.wrap_future(self._outcome)
        self._outcome = None
        return result

    def discard(self) -> None:
        """End the training after its current step. Its result, or its error, is never read."""
        self._is_discarded = True
        self.stop_event.set()
        self._outcome = None
        if not self.turn_id.done():
            self.turn_id.set_result(None)

    # The training thread calls the remaining methods.

    def record_start(self) -> None:
        release_pages(self.parent.weights)
        self._start_time = time.monotonic()

    def record_step(self, progress: float) -> None:
        if self._is_discarded:
            raise TrainingDiscardedError
        self.step_count += 1
        self.progress = progress
        self.elapsed_s = time.monotonic() - self._start_time

    def stream_weights(self, get_weights: Callable[[], Weights]) -> None:
        if self.encoder is not None and 0 < self.progress < 1 and not self.stop_event.is_set():
            remaining_s = self.elapsed_s * (1 / self.progress - 1)
            step_s = self.elapsed_s / self.step_count
            self.encoder.encode_due_segment(get_weights, self.progress, remaining_s, step_s)
