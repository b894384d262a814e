"""A holder whose process is killed in the middle of its turn."""

import asyncio
import signal

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.contributor.presence import PresenceLoop
from mirelay.contributor.state import Device
from mirelay.protocol.api import QueueState
from mirelay.protocol.commands import JoinQueue


async def vanish_during_turn(client: NetworkClient, device: Device) -> None:
    """Prefetch the head, hold a lease for half of a turn, and end this process with SIGKILL."""
    key = device.directory.load_key()
    presence: PresenceLoop = PresenceLoop(
        device, lambda: client.send_presence(key, presence.create_presence)
    )
    synchronizer = WeightsSynchronizer(client, device.directory.weights_directory)
    turn_duration_s = (await client.get_genesis()).parameters.turn_duration_ms / 1000

    async def hold_turn() -> None:
        reply = await presence.wait_for_reply(None)
        while reply.turn is None:
            if reply.state is QueueState.CALLED:
                await synchronizer.get_weights(reply.head_version)
                presence.announce_weights(reply.head_hash)
            reply = await presence.wait_for_reply(reply)
        await asyncio.sleep(turn_duration_s / 2)
        signal.raise_signal(signal.SIGKILL)

    await client.submit_request(key, JoinQueue())
    await run_until_first_exit(presence.run(), hold_turn())
