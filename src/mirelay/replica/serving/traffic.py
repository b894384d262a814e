"""The classes of traffic on the public port. Each has its own queue for the event loop."""

import asyncio
import math
import time

from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.replica.serving.fair_queue import FairQueue

# While turn traffic downloads, all bystanders together leave it 600 Mbit/s of a 1 Gbit/s link.
BYSTANDER_BYTES_PER_S = 50_000_000
# While sockets are shed, downloads leave most of the core to handshakes. Each of 256 downloads
# still gets a block in every 2 s, so no client times out.
CROWDED_BYTES_PER_S = 20_000_000
_ACTIVITY_GAP_S = 1.0  # A turn's download, or a crowd, counts as in progress across such a gap.


def find_claimed_class(client_hello: bytes) -> TrafficClass:
    claims = (item for item in TrafficClass if item.encode() in client_hello)
    return next(claims, TrafficClass.BYSTANDER)


class TrafficQueues:
    """Each loop iteration runs one batch of every queue, and a commit takes several iterations."""

    def __init__(self) -> None:
        # Connections that carried a valid poll or upload of a called account.
        self.priority = FairQueue(16, 0.004)
        # Anyone can claim a class, and then competes only with its other members.
        self.claimed = {
            TrafficClass.TURN: FairQueue(8, 0.002),
            TrafficClass.DRAW: FairQueue(12, 0.002),
        }
        self.requests = FairQueue(16, 0.002)  # This and the following are the bystanders'.
        self.handshakes = FairQueue(2, 0.001)  # One would use up a batch of `requests`.
        self.downloads = FairQueue(1, 0.001)


class DownloadPacer:
    """TCP shares a link equally, so 256 bystanders would leave a called device 1/257 of it."""

    def __init__(self) -> None:
        self._turn_download_time = self._shed_time = -math.inf
        self._next_block_time = 0.0

    def record_turn_download(self) -> None:
        self._turn_download_time = time.monotonic()

    def record_shed_socket(self) -> None:
        self._shed_time = time.monotonic()

    async def delay_bystander_block(self, size_bytes: int) -> None:
        now = time.monotonic()
        is_crowded = now - self._shed_time < _ACTIVITY_GAP_S
        if is_crowded or now - self._turn_download_time < _ACTIVITY_GAP_S:
            bytes_per_s = CROWDED_BYTES_PER_S if is_crowded else BYSTANDER_BYTES_PER_S
            send_time = max(self._next_block_time, now)
            self._next_block_time = send_time + size_bytes / bytes_per_s
            await asyncio.sleep(send_time - now)
