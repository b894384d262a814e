"""The election timeout, which follows the round trips of a campaign and the gaps of heartbeats."""

from mirelay.consensus.messages import AppendReply, AppendRequest, RaftMessage, VoteReply

_ROUND_TRIP_FACTOR = 2
_MAX_TIMEOUT_FACTOR = 16  # Of `min_timeout_ms`.
# Gaps in the heartbeats of live peers count once this many of the recent seconds had one.
_RECURRENCE_COUNT, _RECENT_SECOND_COUNT = 3, 20
_GAP_FACTOR = 4


class ElectionTimeout:
    """A round of votes, and the winner's check of its quorum, must outlast a round trip.

    A delay does not widen the gaps between heartbeats, but a lack of CPU time does. A gap counts
    only once the same process is heard again, so a crash never slows the next election
    (journal/starved-replicas.md).
    """

    def __init__(self, min_timeout_ms: int) -> None:
        self._min_timeout_ms = min_timeout_ms
        self._max_timeout_ms = _MAX_TIMEOUT_FACTOR * min_timeout_ms
        # By peer id: the send time of the newest request that it answered, and the round trip.
        self._samples: dict[int, tuple[int, int]] = {}
        self._last_delay_ms = 0  # When a longer timeout was last needed.
        # By peer id: the boot nonce and the arrival of its last message, if another one is due.
        self._heartbeats: dict[int, tuple[int, int]] = {}
        self._gaps_ms: dict[int, int] = {}  # The longest that ended in each recent second.
        self.silence_timeout_ms = min_timeout_ms  # After it, the leader is presumed to have failed.

    @property
    def timeout_ms(self) -> int:
        round_trip_ms = max((duration_ms for _, duration_ms in self._samples.values()), default=0)
        timeout_ms = max(_ROUND_TRIP_FACTOR * round_trip_ms, self.silence_timeout_ms)
        return min(timeout_ms, self._max_timeout_ms)

    def record_message(self, message: RaftMessage, now_ms: int) -> None:
        nonce, heartbeat_ms = self._heartbeats.pop(message.source, (None, now_ms))
        if isinstance(message, AppendRequest | AppendReply):
            self._heartbeats[message.source] = message.boot_nonce, now_ms
        gap_ms, second = now_ms - heartbeat_ms, now_ms // 1000
        is_long = self._min_timeout_ms < _GAP_FACTOR * gap_ms and gap_ms < self._max_timeout_ms
        if nonce == message.boot_nonce and is_long:
            self._gaps_ms[second] = max(gap_ms, self._gaps_ms.get(second, 0))
        if self._gaps_ms:
            self._gaps_ms = {
                key: item
                for key, item in self._gaps_ms.items()
                if key > second - _RECENT_SECOND_COUNT
            }
            recurrent_ms = max(sorted(self._gaps_ms.values())[: 1 - _RECURRENCE_COUNT], default=0)
            timeout_ms = max(_GAP_FACTOR * recurrent_ms, self._min_timeout_ms)
            self.silence_timeout_ms = min(timeout_ms, self._max_timeout_ms)

    def record_reply(self, reply: VoteReply, now_ms: int) -> None:
        """A reply to an expired round counts too, since no other may arrive."""
        sample = self._samples.get(reply.source)
        if sample is None or reply.request_sent_ms > sample[0]:
            self._samples[reply.source] = (reply.request_sent_ms, now_ms - reply.request_sent_ms)
            self._last_delay_ms = now_ms

    def record_quorum_contact(self, contact_ms: int, now_ms: int) -> None:
        """A leader returns to `min_timeout_ms` once its quorum has answered quickly for long."""
        if _ROUND_TRIP_FACTOR * (now_ms - contact_ms) > self._min_timeout_ms:
            self._last_delay_ms = now_ms
        elif now_ms - self._last_delay_ms > self._max_timeout_ms:
            self.discard_samples()

    def discard_samples(self) -> None:
        self._samples.clear()
