"""The proxy of one link, in front of an echo server."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from mirelay.simulation.faults.actions.injection import wait_until
from mirelay.simulation.faults.links import Link
from mirelay.simulation.faults.settings import Trigger
from mirelay.simulation.faults.triggers import TriggerDetector


@pytest.fixture
async def echo():
    received, triggers = bytearray(), TriggerDetector()

    async def serve_client(reader, writer):
        with contextlib.closing(writer):
            while line := await reader.readline():
                received.extend(line)
                writer.write(b"reply\n")

    async with await asyncio.start_server(serve_client, "127.0.0.1", 0) as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        link = Link("honest-0", "replica-0", url, triggers.observe_chunk)
        await link.start()
        reader, writer = await asyncio.open_connection(*link.url[8:].split(":"))
        writer.write(b"handshake\n")
        await reader.readline()
        received.clear()
        yield SimpleNamespace(
            link=link, reader=reader, writer=writer, received=received, triggers=triggers
        )
        writer.close()
        await link.close()


async def test_partition_withholds_data_until_every_overlapping_fault_ends(echo):
    with echo.link.block_traffic():
        with echo.link.block_traffic():
            echo.writer.write(b"request\n")
            await wait_until(lambda: echo.link.affected_count)
        assert echo.link.is_blocked
        assert not echo.received
    assert await echo.reader.readline() == b"reply\n"
    assert echo.received == b"request\n"


async def test_lost_reply_follows_a_delivered_request(echo):
    with echo.link.drop_replies():
        echo.writer.write(b"request\n")
        await wait_until(lambda: echo.link.affected_count)
        assert echo.received == b"request\n"
    assert await echo.reader.read() == b""


@pytest.mark.parametrize(
    ("trigger", "is_received"), [(Trigger.UPLOAD, False), (Trigger.STORED, True)]
)
async def test_trigger_fires_before_or_after_the_server_has_the_upload(echo, trigger, is_received):
    echo.writer.write(bytes(8000) + b"\n")
    await echo.triggers.wait_for_trigger(trigger)
    assert bool(echo.received) == is_received
    assert await echo.reader.readline() == b"reply\n"
