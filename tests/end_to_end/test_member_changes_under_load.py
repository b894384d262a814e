"""Real validators and contributors keep working while every original member is replaced."""

import asyncio
import json
import sys

import pytest

from mirelay.contributor.account import join_network
from mirelay.contributor.state import StateDirectory
from mirelay.protocol import events
from mirelay.protocol.network import Role
from mirelay.protocol.records import Outcome
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.support.end_to_end.members import add_voter, remove_replica, run_network_command
from tests.support.networks import connect_network, list_events, run_tiny_task
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.slow


async def start_contributor(network):
    data_path, directory = network.directory / "shard.json", network.directory / "contributor"
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    task.write_synthetic_dataset(data_path, seed=100, example_count=1_000_000)
    voucher = network.operator.issue_voucher(1_000_000)
    await join_network(StateDirectory(directory), network.invite, voucher)
    arguments = ["contribute", str(data_path), "--directory", str(directory), "--allow-battery"]
    network.cluster.start_process("contributor", [sys.executable, "-m", "mirelay", *arguments])


async def wait_for_version(network):
    """Wait for the version of a turn that is assigned from now on."""

    async def list_turns_and_versions():
        network.cluster.raise_if_crashed("contributor")
        entries = await network.audit_ledger()
        return list_events(entries, events.TurnAssigned), list_events(
            entries, events.VersionAccepted
        )

    assignments, _ = await list_turns_and_versions()
    await wait_until(
        list_turns_and_versions,
        lambda lists: any((item.turn_id or 0) > len(assignments) for item in lists[1]),
    )


async def test_running_processes_follow_the_changes(tmp_path):
    with run_tiny_task(tmp_path, 1, {"lease_ms": 30_000}) as cluster, reserve_replicas(2) as added:
        async with connect_network(cluster, tmp_path, is_validator_scripted=False) as network:
            await start_contributor(network)
            for address in added:
                await add_voter(cluster, address)
            await wait_for_version(network)
            await remove_replica(cluster, 0)
            await wait_for_version(network)

            arguments = "add", "validator", "--secret-data", tmp_path / "secret_data.json", "--json"
            exit_code, stdout, stderr = await run_network_command(cluster, *arguments)
            assert exit_code == 0, stderr
            cluster.start_node(Role.VALIDATOR, json.loads(stdout)["member"]["index"])
            process = cluster.processes.pop((Role.VALIDATOR, 0))
            assert (await run_network_command(cluster, "remove", "validator", 0))[0] == 0
            assert await asyncio.to_thread(process.wait, TIMEOUT_S) == 1
            assert "has removed validator 0" in cluster.get_log_path(Role.VALIDATOR, 0).read_text()
            await wait_for_version(network)

            entries = await network.audit_ledger()
            outcomes = {event.outcome for event in list_events(entries, events.TurnClosed)}
            assert not outcomes & {Outcome.REJECTED, Outcome.OVERTURNED}
