"""A time service that corrects one replica's clock makes no peer recover (F1134)."""

import sys

import pytest

from mirelay.protocol.network import Role
from tests.support.end_to_end.replication import kill_replicas

# CLOCK_MONOTONIC gains 10 s once the file in the first argument exists, as in 2 minutes of chrony.
_CLOCK_WRAPPER = """
import os, runpy, sys, time
path, read_clock = sys.argv.pop(1), time.clock_gettime_ns
def read_slewed_clock(clock_id=time.CLOCK_MONOTONIC):
    is_slewed = clock_id != time.CLOCK_MONOTONIC_RAW and os.path.exists(path)
    return read_clock(clock_id) + is_slewed * 10**10
time.monotonic_ns = time.clock_gettime_ns = read_slewed_clock
runpy.run_module("mirelay", run_name="__main__")
"""


@pytest.mark.slow
async def test_two_replicas_commit_while_one_clock_is_slewed(start_network, tmp_path):
    network = await start_network(3)
    cluster, trigger_path = network.cluster, tmp_path / "slewed"
    await network.validator.stop_polling()
    kill_replicas(network, [0])
    arguments = [trigger_path, "replica", cluster.layout.get_config_path(Role.REPLICA, 0)]
    command = [sys.executable, "-c", _CLOCK_WRAPPER, *map(str, arguments)]
    cluster.start_command(Role.REPLICA, 0, command)
    await cluster.wait_until_serving()
    kill_replicas(network, [2])
    await network.operator.fund_pool(1)
    trigger_path.touch()
    receipt = await network.operator.fund_pool(2)
    await network.synchronize()
    assert await network.client.get_receipt(receipt.request_id) == receipt
