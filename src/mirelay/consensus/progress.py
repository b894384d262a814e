"""The leader's record of one follower: which entries to send next, and when."""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from mirelay.consensus.buffered_log import BufferedLog
from mirelay.consensus.messages import MAX_BATCH_BYTES, AppendReply, Entry, NonceVector, Rejection

MAX_WINDOW_BATCHES = 256
MAX_WINDOW_BYTES = 8 * MAX_BATCH_BYTES
MAX_BACKOFF_FACTOR = 8
# Fewer bytes in flight do not delay a heartbeat on any usable link.
_MIN_BLOCKING_BYTES = 8 * 1024


class _Batch(NamedTuple):
    last_index: int
    payload_size: int
    sent_ms: int


class Progress:
    """Go-back-N flow control for one follower process.

    While probing, one batch is unconfirmed at a time. Once the follower accepts an entry, batches
    are pipelined up to a window that its durable writes reopen.

    No batch is overdue while the follower holds entries whose blobs it fetches. A gap causes a
    retransmission, and further ones back off exponentially.
    """

    def __init__(self, next_index: int, retry_interval_ms: int) -> None:
        self.next_index = next_index
        self.reply: AppendReply | None = None
        self.heartbeat_due_ms: int | None = None
        self.sent_commit_index = 0
        self.sent_nonce_vector: NonceVector = ()
        # Where a retransmission starts: the first index that the follower is presumed to lack.
        self._resume_index = next_index
        self._is_probing = True
        self._window: deque[_Batch] = deque()
        self._retry_interval_ms = retry_interval_ms
        self._expedited_ms = 0
        self._backoff_factor = 1

    @property
    def matched_index(self) -> int:
        return self.reply.matched_index if self.reply else 0

    @property
    def can_send_entries(self) -> bool:
        if self._is_probing and self.next_index > self._resume_index:
            return False
        return (
            len(self._window) < MAX_WINDOW_BATCHES
            and sum(batch.payload_size for batch in self._window) < MAX_WINDOW_BYTES
        )

    def take_expedited_heartbeat(self, now_ms: int) -> bool:
        """Return True once per interval while ordinary heartbeats may be waiting behind batches."""
        # The answer of a follower without `ordered_sent_ms` would make those batches overdue.
        if self.reply is None or self.reply.ordered_sent_ms is None or not self._window:
            return False
        if now_ms - max(self._expedited_ms, self._window[0].sent_ms) < self._retry_interval_ms:
            return False
        self._expedited_ms = now_ms
        batches = (batch for batch in self._window if batch.last_index > self.matched_index)
        return sum(batch.payload_size for batch in batches) >= _MIN_BLOCKING_BYTES

    def record_batch(self, entries: Sequence[Entry], sent_ms: int) -> None:
        payload_size = sum(entry.payload_size for entry in entries)
        self._window.append(_Batch(entries[-1].index, payload_size, sent_ms))
        self.next_index = entries[-1].index + 1

    def handle_reply(self, reply: AppendReply, log: BufferedLog) -> None:
        if self.reply and reply.sequence_number <= self.reply.sequence_number:
            return
        self.reply = reply
        while self._window and self._window[0].last_index <= reply.durable_index:
            self._window.popleft()
        if reply.matched_index >= self._resume_index:
            self._resume_index = reply.matched_index + 1
            self.next_index = max(self.next_index, self._resume_index)
            self._is_probing = False
            self._backoff_factor = 1
        if reply.rejection and reply.rejection.previous_index > reply.matched_index:
            self._handle_rejection(reply.rejection, log)
        answered_ms = reply.ordered_sent_ms or reply.request_sent_ms
        if not reply.is_holding_entries and self._is_batch_overdue(answered_ms):
            self._backoff_factor = min(2 * self._backoff_factor, MAX_BACKOFF_FACTOR)
            self._rewind_window()

    def _handle_rejection(self, rejection: Rejection, log: BufferedLog) -> None:
        if rejection.previous_index == self._resume_index - 1:
            self._resume_index = log.find_last_index(rejection.hint_index, rejection.hint_term) + 1
            self._backoff_factor = 1
            self._rewind_window()
        elif not self._is_probing:
            self._rewind_window()

    def _is_batch_overdue(self, answered_ms: int) -> bool:
        """Whether the follower lacks a batch although it has answered a much later request.

        Comparing two send times avoids retransmissions to a follower that is slow or down.
        """
        for batch in self._window:
            if batch.last_index >= self._resume_index:
                return answered_ms - batch.sent_ms >= self._backoff_factor * self._retry_interval_ms
        return False

    def _rewind_window(self) -> None:
        self.next_index = self._resume_index
        self._is_probing = True
        while self._window and self._window[-1].last_index >= self._resume_index:
            self._window.pop()
