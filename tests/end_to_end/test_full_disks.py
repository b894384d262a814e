"""A replica with little or no free space."""

import asyncio
import shutil
import sys

import psutil
import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.commands import SetPaused
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import Role
from mirelay.replica.blobs import rebuilder
from tests.end_to_end import test_archive

network = test_archive.network


async def test_snapshot_is_not_written_into_the_reserve_of_the_log(network, monkeypatch):
    usage, replay_turns, calls = shutil.disk_usage("."), rebuilder.replay_turns, []

    def record_replay(*arguments):
        calls.append(arguments)
        replay_turns(*arguments)

    await test_archive.wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    monkeypatch.setattr(rebuilder, "replay_turns", record_replay)
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda path: usage._replace(free=8 << 20))
        response = await network.send_raw(0, "GET", "/v1/versions/3/weights")
        assert (response.status, calls) == (ErrorCode.STORAGE_UNAVAILABLE.http_status, [])
        assert "No space left" in response.decode_error().message
    assert (await network.fetch_raw(0, "/v1/versions/3/weights")).status == 200


@pytest.mark.skipif(sys.platform != "linux", reason="prlimit")
@pytest.mark.xfail(
    strict=True, raises=NetworkUnavailableError, reason="F1780: a failed write ends the replica"
)
async def test_reads_continue_when_no_disk_has_space(start_network):
    session = await start_network()
    process = psutil.Process(session.cluster.processes[Role.REPLICA, 0].pid)
    process.rlimit(psutil.RLIMIT_FSIZE, (0, 0))  # Every write to a file fails.
    try:
        async with NetworkClient(session.invite, timeout_s=2) as client:
            await asyncio.gather(
                client.submit_request(session.operator.key, SetPaused(True)), return_exceptions=True
            )
            await client.get_head()
    finally:
        session.cluster.kill_node(Role.REPLICA, 0)
