"""Detects a machine that was restored with its memory (journal/bugs/U6-memory-snapshot.md).

Its write counter matches its old disk, but its monotonic clock has gone back. Each replica tells
a peer how far that peer's clock must have advanced. Delays only lower that bound.
"""

from mirelay.consensus.errors import RollbackError
from mirelay.consensus.messages import ClockReading, Clocks

_MAX_RATE_ERROR = 0.01
_TOLERANCE_MS = 2000  # A live migration can stop a virtual machine's clock briefly.
_CONFIRMATION_MS = 1000
_SAMPLE_INTERVAL_MS = 5000  # An older sample lowers the bound by `_MAX_RATE_ERROR` of its age.

# By peer id: the id of its clock, a time of that clock, and the local time of its arrival.
ClockSamples = dict[int, tuple[int, int, int]]


class PeerClocks:
    """Successive processes share a `clock_id` while their write counter vouches for the disk."""

    def __init__(self, clock_id: int) -> None:
        self._clock_id = clock_id
        self._peer_clock_ids: dict[int, int] = {}  # Of each peer's last message.
        self._samples: dict[int, tuple[int, int]] = {}  # By clock id: its time, and the local one.
        self._timely_ms: dict[int, int] = {}  # By clock id: when a message last met its bound.
        # Like `_samples`, of the last message of an uninterrupted sequence since a timely one.
        self._sequence_ends: dict[int, tuple[int, int]] = {}
        self._samples_due_ms = 0

    def take_samples(self, now_ms: int) -> ClockSamples | None:
        """Return what the next process with this `clock_id` needs, if storing it is due."""
        if now_ms < self._samples_due_ms or not self._peer_clock_ids:
            return None
        self._samples_due_ms = now_ms + _SAMPLE_INTERVAL_MS
        return {key: (item, *self._samples[item]) for key, item in self._peer_clock_ids.items()}

    def restore_samples(self, samples: ClockSamples) -> None:
        for peer_id, (clock_id, time_ms, received_ms) in samples.items():
            self._peer_clock_ids[peer_id], self._timely_ms[clock_id] = clock_id, received_ms
            self._samples[clock_id] = self._sequence_ends[clock_id] = (time_ms, received_ms)

    def create_clocks(self, peer_id: int, now_ms: int) -> Clocks:
        target = None
        if (clock_id := self._peer_clock_ids.get(peer_id)) is not None:
            target = ClockReading(clock_id, self._compute_min_time_ms(clock_id, now_ms))
        return Clocks(ClockReading(self._clock_id, now_ms), target)

    def check_clocks(self, peer_id: int, clocks: Clocks | None, now_ms: int) -> None:
        """Record the peer's clock, and raise `RollbackError` if the local one has lost time."""
        if clocks is None:
            return
        source, target = clocks.source, clocks.target
        if target and target.clock_id == self._clock_id and target.time_ms > now_ms + _TOLERANCE_MS:
            raise RollbackError(
                f"replica {peer_id} shows that this machine's monotonic clock has lost "
                f"{target.time_ms - now_ms} ms, as after the restore of a virtual machine"
            )
        if self._peer_clock_ids.get(peer_id) != source.clock_id:
            self._peer_clock_ids[peer_id], self._samples_due_ms = source.clock_id, 0
        self._samples.setdefault(source.clock_id, (source.time_ms, now_ms))
        lag_ms = self._compute_min_time_ms(source.clock_id, now_ms) - source.time_ms
        if lag_ms < 0:
            self._samples[source.clock_id] = (source.time_ms, now_ms)
        if is_timely := lag_ms <= _TOLERANCE_MS:
            self._timely_ms[source.clock_id] = now_ms
        if is_timely or self._continues_sequence(source, now_ms):
            self._sequence_ends[source.clock_id] = (source.time_ms, now_ms)

    def is_confirmed(self, clocks: Clocks | None, now_ms: int) -> bool:
        """Whether a checked message, or another recent one, excludes a rollback of its sender."""
        if clocks is None:
            return True
        has_timely_message = now_ms - self._timely_ms[clocks.source.clock_id] < _CONFIRMATION_MS
        return has_timely_message or self._continues_sequence(clocks.source, now_ms)

    def _continues_sequence(self, source: ClockReading, now_ms: int) -> bool:
        """A growing queue delays messages without a restore's silence and backward step."""
        time_ms, received_ms = self._sequence_ends[source.clock_id]
        return source.time_ms >= time_ms and now_ms - received_ms < _CONFIRMATION_MS

    def _compute_min_time_ms(self, clock_id: int, now_ms: int) -> int:
        time_ms, received_ms = self._samples[clock_id]
        return time_ms + int((now_ms - received_ms) * (1 - _MAX_RATE_ERROR))
