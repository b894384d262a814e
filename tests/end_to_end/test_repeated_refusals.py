"""A `contribute` process whose refused turns are still open, because they are deferred."""

import asyncio
import sys

from mirelay.contributor.account import join_network
from mirelay.contributor.state import StateDirectory
from mirelay.protocol import events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.network import Role
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.support.networks import connect_network, list_events, run_tiny_task
from tests.support.waiting import wait_until

MAX_FAILURE_COUNT = 12


async def test_contribute_stops_after_twelve_refusals(tmp_path):
    with run_tiny_task(tmp_path, 1) as cluster:
        cluster.kill_node(Role.VALIDATOR, 0)
        async with connect_network(cluster, tmp_path) as network:
            data_path, directory = tmp_path / "shard.json", tmp_path / "contributor"
            task = load_task("synthetic-images", TINY_TASK_OPTIONS)
            task.write_synthetic_dataset(data_path, seed=100, example_count=100_000)
            voucher = network.operator.issue_voucher(10_000)
            await join_network(StateDirectory(directory), network.invite, voucher)
            arguments = [str(data_path), "--directory", str(directory), "--allow-battery"]
            process = cluster.start_process(
                "contributor", [sys.executable, "-m", "mirelay", "contribute", *arguments]
            )

            for turn_id in range(1, MAX_FAILURE_COUNT + 1):
                await network.validator.report_gate(turn_id, GateDecision.REFUSE)
            await wait_until(lambda: asyncio.to_thread(process.poll), lambda code: code is not None)

            log = (cluster.log_directory / "contributor.log").read_text()
            assert process.returncode == 1, log
            assert f"{MAX_FAILURE_COUNT} consecutive turns" in log
            turns = [await network.client.get_turn(item + 1) for item in range(MAX_FAILURE_COUNT)]
            assert [turn.deferral is not None for turn in turns] == [False] + [True] * 11
            # From the sixth refusal on, a deposit stays locked for 16 turn durations.
            assert [turn.state for turn in (turns[0], *turns[5:])] == ["closed"] + ["deferred"] * 7
            assert turns[0].settlement.refunded == turns[0].deposit
            assignments = list_events(await network.audit_ledger(), events.TurnAssigned)
            assert len(assignments) == MAX_FAILURE_COUNT
