import asyncio

from mirelay.operator.monitoring.health import fetch_network_health
from tests.contributor.network import TIMEOUT_S


async def wait_for_validator(network, process, condition):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            assert not process.done()
            scheduler = (await fetch_network_health(network.operator.invite)).scheduler
            if scheduler and condition(status := scheduler.validators[0]):
                return status
            await asyncio.sleep(0.1)
