from contextlib import AsyncExitStack

import pytest

from mirelay.protocol.network import Role
from tests.replica.raw_http import Endpoint
from tests.replica.workers import wait_for_workers
from tests.support.networks import connect_network, run_replicas


@pytest.fixture
async def start_network(tmp_path):
    """Start replica processes, add `endpoints`, and finally require logs without a traceback."""
    async with AsyncExitStack() as stack:
        log_paths = []

        async def start_replicas(replica_count=1, worker_count=None, **parameters):
            cluster = stack.enter_context(
                run_replicas(tmp_path, replica_count, parameters, worker_count)
            )
            log_paths.extend(cluster.get_log_path(Role.REPLICA, i) for i in range(replica_count))
            network = await stack.enter_async_context(connect_network(cluster, tmp_path))
            network.endpoints = [
                Endpoint(url, cluster.invite.ca_pem) for url in cluster.invite.urls
            ]
            for index in range(replica_count if worker_count else 0):
                await wait_for_workers(cluster, index, worker_count)
            return network

        yield start_replicas
        for path in log_paths:
            assert "Traceback" not in (log := path.read_text()), log
