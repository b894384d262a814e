"""Port reservations, and children that never outlive their parent."""

import asyncio
import signal
import socket
import subprocess
import sys

import psutil
import pytest

from mirelay.protocol.network import Role
from mirelay.simulation.cluster import processes
from mirelay.simulation.cluster.processes import ProcessGroup, reserve_ports
from tests.support.networks import run_replicas
from tests.support.processes import is_running
from tests.support.waiting import wait_until

_PARENT_SCRIPT = """
import pathlib, sys
from mirelay.simulation.cluster.processes import ProcessGroup
group = ProcessGroup()
for _ in range(2):
    print(group.start_process(["sleep", "600"], pathlib.Path(sys.argv[1])).pid, flush=True)
input()
"""


def test_reserved_port_accepts_a_server_but_no_second_reservation(monkeypatch):
    with reserve_ports(1) as ports:
        socket.create_server(("127.0.0.1", ports[0])).close()
        monkeypatch.setattr(processes, "_PORT_RANGE", ports)
        with pytest.raises(OSError, match="Only 0 of port_count=1"), reserve_ports(1):
            pass


def test_close_ends_its_own_children_only(tmp_path):
    with ProcessGroup() as other_group:
        other_child = other_group.start_process(["sleep", "600"], tmp_path / "log")
        with ProcessGroup() as group:
            child = group.start_process(["sleep", "600"], tmp_path / "log")
            child.send_signal(signal.SIGSTOP)
        assert (child.returncode, other_child.poll()) == (-signal.SIGTERM, None)


async def test_running_and_stopped_children_end_when_the_parent_is_killed(tmp_path):
    command = [sys.executable, "-c", _PARENT_SCRIPT, str(tmp_path / "log")]
    parent = await asyncio.create_subprocess_exec(
        *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    children = [psutil.Process(int(await parent.stdout.readline())) for _ in range(2)]
    children[0].suspend()
    assert all(map(is_running, children))
    parent.kill()
    await parent.communicate()

    async def count_running_children():
        return sum(map(is_running, children))

    await wait_until(count_running_children, lambda count: count == 0)


async def test_failed_start_is_reported_with_the_log(tmp_path):
    with run_replicas(tmp_path, 1) as cluster:
        cluster.kill_node(Role.REPLICA, 0)
        cluster.layout.get_config_path(Role.REPLICA, 0).write_text("indx = 0")
        cluster.start_node(Role.REPLICA, 0)
        with pytest.raises(ChildProcessError, match=r"(?s)replica 0 exited with code 1.*`indx`"):
            await cluster.wait_until_serving()
