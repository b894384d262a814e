"""Finds the replicas that answer heartbeats, but do not keep up with the log."""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

from mirelay.consensus.messages import AppendReply, AppendRequest, Message
from mirelay.consensus.node import RaftNode

MAX_LAG_MS = 5000


class _LagTimer:
    """Times one index after another. A lag ends only when an index is reached in time."""

    def __init__(self) -> None:
        self.is_lagging = False
        self._index = 0
        self._start_ms: int | None = None

    def record_state(
        self, has_reached: Callable[[int], bool], last_index: int, now_ms: int
    ) -> None:
        is_late = self._start_ms is not None and now_ms - self._start_ms > MAX_LAG_MS
        if has_reached(last_index):
            self.is_lagging, self._start_ms = False, None
        elif self._start_ms is None or has_reached(self._index):
            self.is_lagging, self._index, self._start_ms = is_late, last_index, now_ms
        else:
            self.is_lagging |= is_late


class LagMonitor:
    """Only reports use it. Its results are as of the last `record_state`.

    A follower cannot notice that the leader's messages arrive late, or that its replies are lost.
    So the leader also times its followers.
    """

    def __init__(self, node: RaftNode) -> None:
        self.lagging_peer_ids: tuple[int, ...] = ()
        self._node = node
        self._commit_index = 0  # Unlike the node's, it is not limited to this replica's log.
        self._timer = _LagTimer()
        self._peer_timers: defaultdict[int, _LagTimer] = defaultdict(_LagTimer)
        self._reply_times_ms: dict[int, int] = {}

    @property
    def is_lagging(self) -> bool:
        return self._timer.is_lagging

    def record_message(self, message: Message, now_ms: int) -> None:
        if isinstance(message, AppendRequest) and message.term >= self._node.term:
            self._commit_index = message.commit_index
        elif isinstance(message, AppendReply):
            self._reply_times_ms[message.source] = now_ms

    def record_state(self, applied_index: int, now_ms: int) -> None:
        node = self._node
        commit_index = max(self._commit_index, node.commit_index)

        def has_reached(index: int) -> bool:
            return node.durable_index >= index and applied_index >= min(index, commit_index)

        self._timer.record_state(has_reached, max(commit_index, node.last_index), now_ms)
        if node.is_leader:
            is_lagging = partial(self._check_peer_lag, now_ms=now_ms)
            self.lagging_peer_ids = tuple(filter(is_lagging, node.peer_ids))
        else:
            self.lagging_peer_ids = ()
            self._peer_timers.clear()
            self._reply_times_ms.clear()

    def _check_peer_lag(self, peer_id: int, now_ms: int) -> bool:
        node, timer = self._node, self._peer_timers[peer_id]
        timer.record_state(partial(node.has_acknowledgment, peer_id), node.last_index, now_ms)
        silence_ms = now_ms - self._reply_times_ms.setdefault(peer_id, now_ms)
        return timer.is_lagging or silence_ms > MAX_LAG_MS
