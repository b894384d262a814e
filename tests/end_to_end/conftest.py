from contextlib import AsyncExitStack

import pytest

from tests.support.networks import connect_network, run_replicas


@pytest.fixture
async def start_network(tmp_path):
    """Return a function that starts replica processes. Keywords override `Parameters` fields."""
    async with AsyncExitStack() as stack:

        async def start_replicas(replica_count=1, **parameters):
            cluster = stack.enter_context(run_replicas(tmp_path, replica_count, parameters))
            return await stack.enter_async_context(connect_network(cluster, tmp_path))

        yield start_replicas
