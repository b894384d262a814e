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
    while True:
        is_expired = time.time() >= expiry_s
        if is_expired and not core.health.is_certificate_expired:
            _logger.error(
                "This replica's certificate has expired, so nobody can connect to it. Run `mirelay "
                "network renew` on its certificate.pem, and restart it."
            )
        core.health.is_certificate_expired = is_expired
        node.is_campaign_disabled = is_expired and bool(node.peer_ids)
        if node.is_campaign_disabled:
            node.relinquish_leadership()
        await asyncio.sleep(_CHECK_INTERVAL_S)
