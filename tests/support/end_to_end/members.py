"""Changes the members of a test's network through the command line."""

import asyncio
import json

from mirelay.protocol.network import Role
from tests.support.commands import run_mirelay_process
from tests.support.networks import WRITE_COUNTER_FILE
from tests.support.waiting import TIMEOUT_S


def run_network_command(cluster, *arguments):
    return run_mirelay_process("network", *arguments, "--directory", cluster.layout.directory)


def list_addition_arguments(address):
    ports = ("--port", address.port, "--internal-port", address.internal_port)
    return "add", "replica", "--host", address.host, *ports


async def add_learner(cluster, address):
    """Return the id of a replica that is added, and not started."""
    arguments = list_addition_arguments(address)
    exit_code, stdout, stderr = await run_network_command(cluster, *arguments, "--json")
    assert exit_code == 0, stderr
    index = json.loads(stdout)["member"]["index"]
    path = cluster.layout.get_config_path(Role.REPLICA, index)
    if WRITE_COUNTER_FILE not in (text := path.read_text()):
        path.write_text(f'write_counter_file = "{WRITE_COUNTER_FILE}"\n{text}')
    return index


async def add_voter(cluster, address):
    index = await add_learner(cluster, address)
    cluster.start_node(Role.REPLICA, index)
    await cluster.wait_until_voter(index, TIMEOUT_S)
    return index


async def remove_replica(cluster, index):
    """A process that runs must exit by itself, and name the cause."""
    process = cluster.processes.pop((Role.REPLICA, index), None)
    exit_code, _, stderr = await run_network_command(cluster, "remove", "replica", index)
    assert exit_code == 0, stderr
    cluster.invite = cluster.layout.load_invite()
    if process is not None:
        assert await asyncio.to_thread(process.wait, TIMEOUT_S) == 1
        log = cluster.get_log_path(Role.REPLICA, index).read_text()
        assert f"replica {index} was replaced or removed" in log
        assert "Traceback" not in log


async def get_refusal(cluster, *arguments):
    exit_code, stdout, stderr = await run_network_command(cluster, *arguments)
    assert (exit_code, stdout) == (1, ""), stderr
    assert "Traceback" not in stderr
    return stderr
