"""A `contribute` process whose refusals wait for their confirmation."""

import asyncio
import sys

from mirelay.contributor.account import join_network
from mirelay.contributor.state import StateDirectory
from mirelay.protocol import events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.network import Role
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.support.findings import HARM
from tests.support.networks import connect_network, list_events, run_tiny_task
from tests.support.waiting import wait_until

MAX_LOSS_COUNT = 3


async def test_contribute_stops_after_three_unconfirmed_refusals(tmp_path):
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

            for turn_id in range(1, MAX_LOSS_COUNT + 1):
                await network.validator.report_gate(turn_id, GateDecision.REFUSE)
            await wait_until(lambda: asyncio.to_thread(process.poll), lambda code: code is not None)

            log = (cluster.log_directory / "contributor.log").read_text()
            assert process.returncode == 1, log
            assert f"{MAX_LOSS_COUNT} consecutive turns" in log
            for turn_id in range(1, MAX_LOSS_COUNT + 1):
                assert (await network.client.get_turn(turn_id)).settlement is None
                await network.validator.report_confirmation(str(turn_id), HARM)
                assert (await network.wait_for_settlement(turn_id)).forfeited > 0
            settlements = list_events(await network.audit_ledger(), events.TurnClosed)
            assert sum(item.forfeited > 0 for item in settlements) == MAX_LOSS_COUNT
