import asyncio
import re

import psutil

from mirelay.protocol.network import Role
from tests.support.waiting import wait_until


async def wait_for_workers(cluster, replica_id, start_count):
    """Return the live workers of a replica, once its log reports `start_count` ready ones."""
    path = cluster.get_log_path(Role.REPLICA, replica_id)
    await wait_until(
        lambda: asyncio.to_thread(path.read_text),
        lambda log: len(re.findall(r"Worker \d+ is ready", log)) >= start_count,
    )
    return psutil.Process(cluster.processes[Role.REPLICA, replica_id].pid).children()
