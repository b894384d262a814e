"""Measures both directions of the link, with public and random bytes only."""

import contextlib
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.link import RateMeter
from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import MIN_DOWNLOAD_CHUNK_BYTES
from mirelay.protocol.api import MAX_UPLOAD_CHUNK_BYTES
from mirelay.protocol.errors import RequestError

_FIRST_CHUNK_BYTES = 32 * 1024
_MAX_CHUNK_COUNT = 10
_MAX_DURATION_S = 2.0  # No further chunk starts after it.

_logger = logging.getLogger(__name__)


async def measure_link(client: NetworkClient, replica_id: int) -> float:
    """Record samples in `client.link`. A direction whose probe fails may stay unmeasured.

    Return the lowest rate that the replica's pacing allowed the download, in bytes per second.
    """
    blob, paced_rates = (await client.get_genesis()).weights, [math.inf]

    async def download_chunk(byte_count: int) -> None:
        chunk = await client.get_byte_range(f"/v1/blobs/{blob.hash}", 0, byte_count, replica_id)
        paced_rates.append(chunk.paced_bytes_per_s or math.inf)

    max_download_bytes = min(MIN_DOWNLOAD_CHUNK_BYTES, blob.size_bytes)
    await _measure_direction(client.link.downlink, download_chunk, max_download_bytes)
    await measure_uplink(client, replica_id)
    return min(paced_rates)


async def measure_uplink(
    client: NetworkClient, replica_id: int, max_total_bytes: float = math.inf
) -> None:
    """Discard earlier samples, since a laptop may have moved to a slower link."""

    async def upload_chunk(byte_count: int) -> None:
        await client.send_upload_probe(replica_id, os.urandom(byte_count))

    uplink = client.link.uplink
    uplink.discard_samples()
    await _measure_direction(uplink, upload_chunk, MAX_UPLOAD_CHUNK_BYTES, max_total_bytes)


async def _measure_direction(
    meter: RateMeter,
    transfer_chunk: Callable[[int], Awaitable[None]],
    max_chunk_bytes: int,
    max_total_bytes: float = math.inf,
) -> None:
    """The chunks double, so a slow link ends early and round trips do not hide a fast one."""
    with contextlib.suppress(RequestError, NetworkUnavailableError):
        await transfer_chunk(1)  # A handshake would dominate the first sample.
    end_time = time.monotonic() + _MAX_DURATION_S
    end_bytes = meter.total_bytes + max_total_bytes
    for index in range(_MAX_CHUNK_COUNT):
        byte_count = meter.limit_chunk_bytes(min(_FIRST_CHUNK_BYTES << index, max_chunk_bytes))
        start_time = await meter.wait_for_allowance()
        try:
            await transfer_chunk(byte_count)
        except (RequestError, NetworkUnavailableError) as error:
            _logger.info("The link probe ended early: %s", error)
            break
        meter.charge_allowance(byte_count, start_time)
        meter.record_transfer(byte_count, time.monotonic() - start_time)
        if time.monotonic() > end_time or meter.total_bytes >= end_bytes:
            break
