"""A `contribute` process stops after 12 refusals, although they are deferred, or 3 forfeits."""

import asyncio
import sys

import pytest

from mirelay.contributor.account import join_network
from mirelay.contributor.state import StateDirectory
from mirelay.protocol import events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.network import Role
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.support.networks import connect_network, list_events, run_tiny_task
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

# The shortest deferral lasts `turn_duration_ms`, which exceeds the timeout of a test.
PARAMETERS = {"turn_duration_ms": 600_000, "turn_timeout_ms": 3_000_000}


async def run_until_exit(directory, decision, turn_count):
    """Return the turns of a process that must exit after `turn_count` gates with `decision`."""
    with run_tiny_task(directory, 1, PARAMETERS) as cluster:
        cluster.kill_node(Role.VALIDATOR, 0)
        async with connect_network(cluster, directory) as network:
            data_path, state_path = directory / "shard.json", directory / "contributor"
            task = load_task("synthetic-images", TINY_TASK_OPTIONS)
            task.write_synthetic_dataset(data_path, seed=100, example_count=100_000)
            voucher = network.operator.issue_voucher(10_000)
            await join_network(StateDirectory(state_path), network.invite, voucher)
            arguments = [str(data_path), "--directory", str(state_path), "--allow-battery"]
            process = cluster.start_process(
                "contributor", [sys.executable, "-m", "mirelay", "contribute", *arguments]
            )

            for turn_id in range(1, turn_count + 1):
                await network.validator.report_gate(turn_id, decision)
            await wait_until(lambda: asyncio.to_thread(process.poll), lambda code: code is not None)

            log = (cluster.log_directory / "contributor.log").read_text()
            assert process.returncode == 1, log
            assert f"Stopping after {turn_count} consecutive turns" in log
            assignments = list_events(await network.audit_ledger(), events.TurnAssigned)
            assert len(assignments) == turn_count
            return [await network.client.get_turn(item + 1) for item in range(turn_count)]


async def test_contribute_stops_after_twelve_refusals(tmp_path):
    turns = await run_until_exit(tmp_path, GateDecision.REFUSE, 12)
    assert [turn.deferral is not None for turn in turns] == [False] + [True] * 11
    assert [turn.state for turn in turns] == ["closed"] + ["deferred"] * 11
    assert turns[0].settlement.refunded == turns[0].deposit


async def test_contribute_stops_after_three_forfeits(tmp_path):
    turns = await run_until_exit(tmp_path, GateDecision.REJECT, 3)
    assert [turn.state for turn in turns] == ["closed"] * 3
    assert all(turn.settlement.forfeited == turn.deposit > 0 for turn in turns)
