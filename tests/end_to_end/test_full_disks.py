"""A replica with little or no free space."""

import asyncio
import errno
import resource
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.consensus import log_format, write_counter
from mirelay.protocol.commands import FundPool, SetPaused
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import Role
from mirelay.replica.blobs import rebuilder
from mirelay.replica.disk.state_snapshots import SNAPSHOT_INTERVAL_COUNT, StateSnapshots
from tests.contributor.network import run_network
from tests.dashboard.conftest import require_program
from tests.support.end_to_end import archive as shared_archive
from tests.support.replica.state_snapshots import register_accounts, wait_for_snapshot
from tests.support.waiting import TIMEOUT_S

network = shared_archive.network


async def test_snapshot_is_not_written_into_the_reserve_of_the_log(network, monkeypatch):
    usage, replay_turns, calls = shutil.disk_usage("."), rebuilder.replay_turns, []

    def record_replay(*arguments):
        calls.append(arguments)
        replay_turns(*arguments)

    await shared_archive.wait_for_files(network, 0, range(6), checkpoints=(2, 4))
    monkeypatch.setattr(rebuilder, "replay_turns", record_replay)
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda path: usage._replace(free=8 << 20))
        response = await network.send_raw(0, "GET", "/v1/versions/3/weights")
        assert (response.status, calls) == (ErrorCode.STORAGE_UNAVAILABLE.http_status, [])
        assert "No space left" in response.decode_error().message
    assert (await network.fetch_raw(0, "/v1/versions/3/weights")).status == 200


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="prlimit")
@pytest.mark.parametrize("replica_count", [1, 3])
async def test_reads_continue_when_no_disk_has_space(start_network, replica_count):
    session, request = await start_network(replica_count), SetPaused(True)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    pids = [session.cluster.processes[Role.REPLICA, index].pid for index in range(replica_count)]
    for pid in pids:  # Every write to a file fails.
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    async with NetworkClient(session.invite, timeout_s=TIMEOUT_S) as client:
        await client.get_head()
        with pytest.raises(NetworkUnavailableError):
            await client.submit_request(session.operator.key, request, timeout_s=2)
        assert (await client.get_head()).version == 0
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
        await client.submit_request(session.operator.key, request)


async def test_single_replica_withholds_a_receipt_until_its_counter_has_space(
    tmp_path, monkeypatch
):
    async with run_network(tmp_path, has_validator=False) as network:
        key, request = network.operator.key, SetPaused(True)
        await network.client.get_head()
        with monkeypatch.context() as patch:
            error = OSError(errno.ENOSPC, "No space left on device")
            patch.setattr(write_counter, "write_file_atomically", Mock(side_effect=error))
            with pytest.raises(NetworkUnavailableError):
                await network.client.submit_request(key, request, timeout_s=1)
            assert (await network.client.get_head()).version == 0
        await network.client.submit_request(key, request)


async def test_failed_write_is_not_attributed_only_to_space(tmp_path, monkeypatch, caplog):
    """F2201: SQLite reports EIO and an exceeded quota with the same code."""
    error = sqlite3.OperationalError("disk I/O error")
    error.sqlite_errorcode = sqlite3.SQLITE_IOERR_WRITE
    async with run_network(tmp_path, has_validator=False) as network:
        key, request = network.operator.key, SetPaused(True)
        await network.client.get_head()
        with monkeypatch.context() as patch:
            patch.setattr(log_format, "write_state", Mock(side_effect=error))
            async with asyncio.timeout(TIMEOUT_S):
                while "cannot write log" not in caplog.text:
                    with pytest.raises(NetworkUnavailableError):
                        await network.client.submit_request(key, request, timeout_s=1)
        await network.client.submit_request(key, request)
    assert "full, over a quota, or failing: cannot write log" in caplog.text


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="It needs LD_PRELOAD and /proc.")
async def test_replica_runs_without_a_state_snapshot_under_a_quota(start_network, tmp_path):
    """F2102: the log reuses its files, so only the state snapshot exceeds the quota."""
    library_path, trigger_path = tmp_path / "exceeded_quota.so", tmp_path / "trigger"
    source_path = Path(__file__).with_name("exceeded_quota.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", library_path, source_path]
    await asyncio.to_thread(subprocess.run, command, check=True)
    session = await start_network(1)
    cluster, directory = session.cluster, session.get_data_directory(0)
    await session.validator.stop_polling()
    cluster.kill_node(Role.REPLICA, 0)
    environment = {
        "LD_PRELOAD": str(library_path),
        "QUOTA_DIRECTORY": f"{directory.state_snapshot_path}/",
        "QUOTA_TRIGGER": str(trigger_path),
    }
    # Without `env`, the tests' fork server would start it, and ignore LD_PRELOAD.
    command = ["env", *cluster.get_command(Role.REPLICA, 0)]
    process = cluster.start_command(Role.REPLICA, 0, command, environment)
    await cluster.wait_until_serving()

    async def commit_and_read_log():
        await session.client.submit_request(session.operator.key, FundPool(1))
        return cluster.get_log_path(Role.REPLICA, 0).read_text()

    trigger_path.touch()
    for _ in range(10 * SNAPSHOT_INTERVAL_COUNT):
        if "Starting again" in await commit_and_read_log():
            break
    assert "Disk quota exceeded" in await commit_and_read_log()
    trigger_path.unlink()
    await register_accounts(session)
    await wait_for_snapshot(session, directory)
    assert process.poll() is None


@pytest.mark.xfail(strict=True, raises=OSError, reason="F1780: a start writes to the disk")
def test_replica_opens_its_state_without_space(tmp_path):
    paths, limits = (
        (tmp_path / "state", tmp_path / "log"),
        resource.getrlimit(resource.RLIMIT_FSIZE),
    )
    StateSnapshots(*paths).close()
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        StateSnapshots(*paths).close()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
