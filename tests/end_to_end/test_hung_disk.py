"""A leader whose disk hangs between the upload of a segment and its replication."""

import asyncio
import subprocess
import sys
from pathlib import Path

import pytest

from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from tests.support.end_to_end.replication import kill_replicas
from tests.support.programs import require_program

RECOVERY_TIMEOUT_S = 45  # The leader's commit timeout is 10 s.


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="It needs LD_PRELOAD and /proc.")
async def test_followers_commit_beside_a_leader_with_a_hung_disk(start_network, tmp_path):
    library_path, source_path = tmp_path / "hung_disk.so", Path(__file__).with_name("hung_disk.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", library_path, source_path]
    await asyncio.to_thread(subprocess.run, command, check=True)
    network = await start_network(3)
    cluster = network.cluster
    kill_replicas(network, range(3))
    for replica_id in range(3):
        directory = cluster.layout.get_data_directory(Role.REPLICA, replica_id)
        environment = {
            "LD_PRELOAD": str(library_path),
            # A blocked read of the log or of the upload would cause an earlier election.
            "READ_DIRECTORY": str(network.get_data_directory(replica_id).blob_directory / "blobs"),
            # The leader forwards an upload from its partial file.
            "PREAD_DIRECTORY": str(network.get_data_directory(replica_id).blob_directory),
            "SYNC_DIRECTORY": str(directory),
            "READ_TRIGGER": str(tmp_path / f"hang-reads-{replica_id}"),
            "SYNC_TRIGGER": str(tmp_path / f"hang-syncs-{replica_id}"),
        }
        # Without `env`, the tests' fork server would start it, and ignore LD_PRELOAD.
        command = ["env", *cluster.get_command(Role.REPLICA, replica_id)]
        cluster.start_command(Role.REPLICA, replica_id, command, environment)
    holder = await network.add_contributor()
    turn = await holder.start_turn()
    await holder.encode_delta(turn)  # Downloads the parent.

    for replica_id in range(3):  # Whichever replica leads, no other can fetch the segment.
        (tmp_path / f"hang-reads-{replica_id}").touch()
    submission = await holder.upload_turn(turn)
    (leader_id,) = (
        replica_id
        for replica_id in range(3)
        if any(
            network.get_data_directory(replica_id).blob_directory.rglob(submission.segments[0].hash)
        )
    )
    (tmp_path / f"hang-syncs-{leader_id}").touch()
    for replica_id in {0, 1, 2} - {leader_id}:
        (tmp_path / f"hang-reads-{replica_id}").unlink()

    async with asyncio.timeout(RECOVERY_TIMEOUT_S):
        with pytest.raises(RequestError) as refusal:
            await holder.send_request(submission)
        assert refusal.value.code is ErrorCode.SEGMENT_MISSING
        await network.client.submit_request(network.operator.key, commands.FundPool(1))
        await holder.submit_turn(turn)
    await network.validator.report_gate(turn.turn_id)
    for kind in ("reads", "syncs"):
        (tmp_path / f"hang-{kind}-{leader_id}").unlink()
    await network.wait_for_turn(turn.turn_id, lambda turn: turn.version)
    await network.check_weights(leader_id)
