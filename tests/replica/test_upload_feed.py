import asyncio
import os

import pytest

from mirelay.client.transfers import describe_blob, upload_segment
from mirelay.protocol.api import UploadDeclaration
from mirelay.protocol.commands import SubmitTurn
from mirelay.protocol.errors import RequestError
from mirelay.protocol.signing import Purpose
from mirelay.storage.blobs import get_blob_path
from tests.support.waiting import wait_until


@pytest.mark.slow
async def test_followers_store_the_segments_before_the_submission(start_network):
    network = await start_network(3)
    holder = await network.add_contributor()
    request = await holder.upload_turn(await holder.start_turn())
    directories = [network.get_data_directory(index) for index in range(3)]

    async def list_presence():
        return [
            get_blob_path(directory.blob_directory, segment.hash).exists()
            for directory in directories
            for segment in request.segments
        ]

    await wait_until(list_presence, all)
    for replica_id in range(3):
        response = await network.fetch_raw(replica_id, f"/v1/blobs/{request.segments[0].hash}")
        assert response.decode_error().code == "not_found"
    await holder.send_request(request)


async def test_followers_receive_an_unfinished_upload_and_store_no_false_one(start_network):
    network = await start_network(3, max_upload_bytes=1 << 20)
    holder = await network.add_contributor()
    turn, segment = await holder.start_turn(), os.urandom(600_000)
    blob = describe_blob(segment)
    declaration = holder.key.sign(
        network.invite.network_id, Purpose.UPLOAD, UploadDeclaration(turn.turn_id, 0, blob)
    )
    follower_ids = {0, 1, 2} - {await network.cluster.wait_until_serving()}
    directories = [network.get_data_directory(index).blob_directory for index in follower_ids]

    async def count_partials():
        return sum((directory / "partial" / blob.hash).exists() for directory in directories)

    await holder.client.upload_chunk(declaration, 0, bytes(300_000))
    await wait_until(count_partials, lambda count: count == 2)
    with pytest.raises(RequestError, match="hash_mismatch"):
        await holder.client.upload_chunk(declaration, 300_000, segment[300_000:])
    assert not any(get_blob_path(directory, blob.hash).exists() for directory in directories)
    await upload_segment(holder.client, holder.key, turn.turn_id, 0, segment)
    await holder.send_request(SubmitTurn(turn.turn_id, 0, turn.parent_hash, (blob,), "1" * 64))
    for directory in directories:
        path = get_blob_path(directory, blob.hash)
        await wait_until(lambda path=path: asyncio.to_thread(path.exists))
        assert path.read_bytes() == segment
