"""Checks each poll's `seen_time_ms` against the replies that the leader sent to its account."""

from collections import OrderedDict, deque
from dataclasses import dataclass, field

# An account that names a reply that it never got is ignored this long, so guessing fails.
_SUSPENSION_MS = 60_000
_MAX_REPLY_COUNT = 32
_MAX_LATENCY_MS = 300  # An account can feign latency, which hides outages of that length.


@dataclass(slots=True)
class _Recipient:
    reply_times_ms: deque[int] = field(default_factory=lambda: deque(maxlen=_MAX_REPLY_COUNT))
    seen_time_ms: int | None = None  # Of its previous poll.
    suspension_end_ms: int = 0
    min_latency_ms: int = _MAX_LATENCY_MS  # From a reply to its acknowledgment.


class AcknowledgmentVerifier:
    """Times are ledger time, whose irregular steps a device learns only from replies."""

    def __init__(self) -> None:
        self._recipients: OrderedDict[str, _Recipient] = OrderedDict()  # Oldest reply first.

    def record_reply(self, account_id: str, time_ms: int) -> None:
        recipients = self._recipients
        reply_times_ms = recipients.setdefault(account_id, _Recipient()).reply_times_ms
        if time_ms not in reply_times_ms:
            reply_times_ms.append(time_ms)
        recipients.move_to_end(account_id)
        while next(iter(recipients.values())).reply_times_ms[-1] < time_ms - _SUSPENSION_MS:
            recipients.popitem(last=False)

    def get_min_latency_ms(self, account_id: str) -> int:
        return self._recipients[account_id].min_latency_ms

    def verify_acknowledgment(
        self, account_id: str, seen_time_ms: int, time_ms: int, max_age_ms: int
    ) -> bool:
        """Return whether `seen_time_ms` names a reply to the account of the last `max_age_ms`."""
        if (recipient := self._recipients.get(account_id)) is None:
            return False
        previous_ms, recipient.seen_time_ms = recipient.seen_time_ms, seen_time_ms
        if seen_time_ms < max(time_ms - max_age_ms, recipient.reply_times_ms[0]):
            return False
        if seen_time_ms in recipient.reply_times_ms:
            recipient.min_latency_ms = min(recipient.min_latency_ms, time_ms - seen_time_ms)
            return time_ms >= recipient.suspension_end_ms
        # The first value can be from the previous leader, whose clock was ahead.
        if previous_ms not in (None, seen_time_ms):
            recipient.suspension_end_ms = time_ms + _SUSPENSION_MS
        return False
