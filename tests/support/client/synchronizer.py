async def check_version(mock, synchronizer, version):
    """Return the snapshots and the number of segments that `version` downloaded."""
    mock.requests.clear()
    weights = await synchronizer.get_weights(version)
    assert weights.compute_hash() == mock.versions[version].weights_hash
    snapshots = {int(request.path.split("/")[3]) for request in mock.list_requests("/weights")}
    return snapshots, len({request.path for request in mock.list_requests("/blobs")})
