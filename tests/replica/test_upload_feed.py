import pytest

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
