"""Keeps a replica with an expired certificate from leading.

TLS checks the expiry only in a handshake. The open consensus connections would keep a leader that
neither clients nor forwarding followers can connect to.
"""

import asyncio
import logging
import time

from mirelay.replica.core import ReplicaCore

_CHECK_INTERVAL_S = 0.5

_logger = logging.getLogger(__name__)


async def step_down_at_expiry(core: ReplicaCore, expiry_s: int) -> None:
    """Poll the wall clock until cancelled, because it can jump in either direction."""
    node = core.node
    while node.peer_ids:
        is_expired = time.time() >= expiry_s
        if is_expired and not node.is_campaign_disabled:
            _logger.error(
                "This replica's certificate has expired, so it cannot lead. Run `mirelay network "
                "renew` on its certificate.pem, and restart it."
            )
        node.is_campaign_disabled = is_expired
        if is_expired:
            node.relinquish_leadership()
        await asyncio.sleep(_CHECK_INTERVAL_S)
