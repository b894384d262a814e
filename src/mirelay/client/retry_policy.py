"""How much extra load a client may cause when replicas fail or are slow (journal/overload.md)."""

import random
import time

from mirelay.protocol.api import DRAW_SIZE, MAX_WAIT_MS, PresenceReply, QueueState
from mirelay.protocol.tls_contexts import TrafficClass

PROBE_INTERVAL_S = 0.2
OVERLOAD_S = 10.0  # How long a refusal with `overloaded` suspends hedging.
_ELECTION_S = 2.0  # A call that takes longer is not waiting for an election.
_MAX_TURN_BACKOFF_S = 1.0
_MAX_BACKOFF_S = 10.0
_MAX_SLOW_BACKOFF_S = 60.0
# A replica sheds sockets only while a crowd connects. That is cheap, and doubled delays would leave
# it idle between the crowd's attempts, so this backoff is linear.
_SHED_BACKOFF_STEP_S = 4.0
_DOWNLOAD_BACKOFF_SHARE = 0.2  # Of the time that the download has waited.
_INITIAL_BACKOFF_S = 0.01
_INITIAL_SLOW_BACKOFF_S = 0.25


class RetryPolicy:
    """The chain waits for a few clients only, so only those may retry quickly for ever.

    A contributor who is not called, and any client that a replica has just refused as overloaded,
    has one attempt in flight and backs off exponentially. Others retry quickly during an election.
    """

    def __init__(self, is_internal: bool) -> None:
        self._is_internal = is_internal
        # Registration sets it before the first poll. A crowd's probes cost a handshake each.
        self.is_contributor = False
        self._reply: PresenceReply | None = None
        self._has_had_turn = False
        self._overload_end_time = 0.0

    @property
    def is_turn_traffic(self) -> bool:
        """Whether this is a validator, or a contributor who is called or has a turn."""
        state = self._reply.state if self._reply else QueueState.IDLE
        return self._is_internal or state not in (QueueState.IDLE, QueueState.WAITING)

    @property
    def traffic_class(self) -> TrafficClass:
        if self.is_turn_traffic:
            return TrafficClass.TURN
        position = self._reply.position if self._reply else None
        is_in_draw = position is not None and position < DRAW_SIZE
        return TrafficClass.DRAW if is_in_draw else TrafficClass.DEFAULT

    @property
    def priority_token(self) -> str | None:
        return self._reply.priority_token if self._reply else None

    @property
    def is_hedging_allowed(self) -> bool:
        is_overloaded = time.monotonic() < self._overload_end_time
        return self.is_turn_traffic or not (is_overloaded or self.is_contributor)

    @property
    def poll_hold_s(self) -> float:
        """How long the leader may hold the next presence poll."""
        if self._reply is None or self._reply.revision is None:
            return 0.0
        return min(self._reply.poll_interval_ms, MAX_WAIT_MS) / 1000

    def record_poll(self) -> None:
        self.is_contributor = True

    def record_presence_reply(self, reply: PresenceReply) -> None:
        self._reply = reply
        self._has_had_turn |= reply.state is QueueState.ASSIGNED

    def record_overload(self) -> None:
        self._overload_end_time = time.monotonic() + OVERLOAD_S

    def compute_probe_interval_s(self, elapsed_s: float) -> float:
        return PROBE_INTERVAL_S if self.is_turn_traffic else self._compute_cap_s(elapsed_s)

    def compute_backoff_s(
        self,
        failure_count: int,
        elapsed_s: float,
        *,
        is_load_shed: bool = False,
        is_download: bool = False,
    ) -> float:
        """Return a jittered delay that grows with `failure_count`, up to a cap."""
        jitter = random.uniform(0.5, 1.0)
        if self.is_hedging_allowed:
            initial_s, cap_s = _INITIAL_BACKOFF_S, self._compute_cap_s(elapsed_s)
        elif is_load_shed and self.traffic_class is TrafficClass.DEFAULT:
            step_count = max(failure_count - 1, 1)  # It takes two failures to detect a crowd.
            return min(_SHED_BACKOFF_STEP_S * step_count, _MAX_SLOW_BACKOFF_S) * jitter
        else:
            # In a long outage, waiting clients then send about as many polls as without it.
            cap_s = self._waiting_interval_s or min(elapsed_s, _MAX_SLOW_BACKOFF_S)
            if is_download:  # The links would be idle while all refused clients back off.
                cap_s = min(cap_s, elapsed_s * _DOWNLOAD_BACKOFF_SHARE + 1)
            initial_s, cap_s = _INITIAL_SLOW_BACKOFF_S, max(cap_s, _MAX_TURN_BACKOFF_S)
        return min(initial_s * 2.0 ** min(failure_count, 12), cap_s) * jitter

    @property
    def _waiting_interval_s(self) -> float | None:
        """Former members are few, and a small network waits for their next tickets."""
        if self._reply and (self._reply.state is QueueState.WAITING or self._has_had_turn):
            return self._reply.poll_interval_ms / 1000
        return None

    def _compute_cap_s(self, elapsed_s: float) -> float:
        """The cap is low during an election, and grows during an outage."""
        if self.is_turn_traffic:
            return min(max(elapsed_s / 10, PROBE_INTERVAL_S), _MAX_TURN_BACKOFF_S)
        return min(max((elapsed_s - _ELECTION_S) / 3, PROBE_INTERVAL_S), _MAX_BACKOFF_S)
