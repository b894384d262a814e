"""A run continues when a visitor follows its dashboard, and when the deposit is raised."""

import asyncio
import json

import pytest

from mirelay.contributor.host import Contributor
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.work import WorkOptions
from mirelay.operator.administration import Operator
from mirelay.protocol.tokens import encode_invite, encode_voucher
from mirelay.simulation.progress import wait_for_version
from tests.contributor.network import run_in_background
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.demo import (
    TIMEOUT_S,
    start_simulation,
    wait_for_cluster,
)
from tests.support.waiting import wait_until


@pytest.mark.slow
async def test_visitor_takes_a_turn_after_the_deposit_was_raised(tmp_path):
    dataset = {"format_version": 1, "seed": 77, "example_count": 4096}
    dataset |= {"label_concentration": None, "label_noise": 0, "feature_shift": 0}
    (data_path := tmp_path / "data.json").write_text(json.dumps(dataset))
    state = "--directory", tmp_path / "visitor"
    with start_simulation(tmp_path) as process:
        await wait_for_cluster(tmp_path, process)
        operator = Operator.load(tmp_path / "run" / "network")
        async with operator.connect() as client:
            await wait_for_version(client, 1)
            await operator.set_paused(True)  # The run must not end before the visitor queues.
            await operator.change_parameters({"deposit": 800}, "Raised")
            voucher = encode_voucher(operator.issue_voucher(800))
            await run_mirelay_process(
                "join", encode_invite(operator.invite), "--voucher", voucher, *state
            )
        directory = StateDirectory(state[1])
        with directory.lock_device() as device:
            async with directory.create_client() as client:
                visitor = Contributor(client, device, WorkOptions(data_path=data_path))
                await visitor.load_trainer()  # The run could end during that import.
                async with run_in_background(visitor.run(1)):
                    await wait_until(
                        lambda: client.get_account(visitor.key.public_key), lambda item: item.ticket
                    )
                    await operator.set_paused(False)
                    exit_code = await asyncio.to_thread(process.wait, TIMEOUT_S)

    assert exit_code == 0, (tmp_path / "output.txt").read_text()
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["behaviors"]["visitor"]["turn_count"] >= 1
    assert report["promise_violation_count"] == 0
