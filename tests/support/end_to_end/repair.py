import asyncio

from mirelay.operator.monitoring.health import fetch_network_health
from tests.support.waiting import wait_until


async def wait_for_health(network, is_expected):
    async def fetch_health():
        await asyncio.sleep(0.25)  # Each poll costs five TLS handshakes.
        return await fetch_network_health(network.invite)

    return await wait_until(fetch_health, is_expected)
