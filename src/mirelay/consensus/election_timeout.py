"""The election timeout, which follows the round trips of a campaign."""

from mirelay.consensus.messages import VoteReply

_ROUND_TRIP_FACTOR = 2
_MAX_TIMEOUT_FACTOR = 16  # Of `min_timeout_ms`.


class ElectionTimeout:
    """A round of votes, and the winner's check of its quorum, must outlast a round trip.

    A follower keeps `min_timeout_ms`, because a delay does not widen the gaps between heartbeats.
    """

    def __init__(self, min_timeout_ms: int) -> None:
        self._min_timeout_ms = min_timeout_ms
        self._max_timeout_ms = _MAX_TIMEOUT_FACTOR * min_timeout_ms
        # By peer id: the send time of the newest request that it answered, and the round trip.
        self._samples: dict[int, tuple[int, int]] = {}
        self._last_delay_ms = 0  # When a longer timeout was last needed.

    @property
    def timeout_ms(self) -> int:
        round_trip_ms = max((duration_ms for _, duration_ms in self._samples.values()), default=0)
        timeout_ms = max(_ROUND_TRIP_FACTOR * round_trip_ms, self._min_timeout_ms)
        return min(timeout_ms, self._max_timeout_ms)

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
