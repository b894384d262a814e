"""The classes of traffic on the public port. Each has its own queue for the event loop."""

import time

from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.serving.fair_queue import FairQueue

# A request of the default class that was queued for longer is late. Its client would soon hedge.
MAX_READ_DELAY_S = 0.25


def find_claimed_class(client_hello: bytes) -> TrafficClass:
    claims = (item for item in TrafficClass if item.encode() in client_hello)
    return next(claims, TrafficClass.DEFAULT)


class TrafficQueues:
    """Each loop iteration runs one batch of every queue, unless that queue is deferrable."""

    def __init__(self) -> None:
        # Connections that carried a valid poll, upload or priority token of a called account.
        self.priority = FairQueue(16, 0.004)
        # Anyone can claim a class, and then competes only with its other members.
        self.claimed = {
            TrafficClass.TURN: FairQueue(8, 0.002),
            TrafficClass.DRAW: FairQueue(24, 0.004, is_deferrable=True),
        }
        # The default class.
        self.requests = FairQueue(48, 0.006, is_deferrable=True)
        self.relayed_reads = FairQueue(32, 0.002)  # They cost a tenth of a write, and pass writes.
        self.handshakes = FairQueue(6, 0.003, is_deferrable=True)  # One would fill another batch.
        self.downloads = FairQueue(1, 0.001)

    def select_queue(self, claimed_class: TrafficClass, has_priority: bool) -> FairQueue:
        return self.priority if has_priority else self.claimed.get(claimed_class, self.requests)

    def is_overdue(self, queue: FairQueue, start_time: float) -> bool:
        return (
            queue in (self.requests, self.relayed_reads)
            and queue.has_backlog
            and time.monotonic() - start_time > MAX_READ_DELAY_S
        )
