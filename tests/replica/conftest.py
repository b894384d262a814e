from contextlib import AsyncExitStack

import pytest

from mirelay.protocol.network import Role
from tests.replica.raw_http import Endpoint
from tests.support.networks import connect_network, run_replicas


@pytest.fixture
async def start_network(tmp_path):
    """Start replica processes, add `endpoints`, and finally require logs without a traceback."""
    async with AsyncExitStack() as stack:
        log_paths = []

        async def start_replicas(replica_count=1, **parameters):
            cluster = stack.enter_context(run_replicas(tmp_path, replica_count, parameters))
            log_paths.extend(cluster.get_log_path(Role.REPLICA, i) for i in range(replica_count))
            network = await stack.enter_async_context(connect_network(cluster, tmp_path))
            network.endpoints = [
                Endpoint(url, cluster.invite.ca_pem) for url in cluster.invite.urls
            ]
            return network

        yield start_replicas
        for path in log_paths:
            assert "Traceback" not in (log := path.read_text()), log
