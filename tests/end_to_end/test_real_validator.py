"""A calibrated network with a validator process, a `contribute` process and a cheater."""

import sys

import pytest

from mirelay.contributor.account import join_network
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.records import Outcome
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.support.networks import INITIAL_BALANCE, connect_network, run_tiny_task
from tests.support.waiting import wait_until


@pytest.fixture
async def network(tmp_path):
    with run_tiny_task(tmp_path, 1, {"lease_ms": 8000}) as cluster:
        async with connect_network(cluster, tmp_path, is_validator_scripted=False) as network:
            yield network


@pytest.mark.slow
async def test_noise_is_refused_or_rejected_and_training_is_paid(network, tmp_path):
    for noise_scale, expected in (
        (0.03, (Outcome.ABANDONED, "refused", 0)),
        (1.0, (Outcome.REJECTED, "norm_too_large", 400)),
    ):
        cheater = await network.add_contributor()
        cheater.noise_scale = noise_scale
        turn = await cheater.start_turn()
        await cheater.submit_turn(turn)
        settlement = await network.wait_for_settlement(turn.turn_id)
        assert (settlement.outcome, settlement.reason_code, settlement.forfeited) == expected

    data_path, directory = tmp_path / "shard.json", tmp_path / "contributor"
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    task.write_synthetic_dataset(data_path, seed=100, example_count=20_000)
    voucher = network.operator.issue_voucher(INITIAL_BALANCE)
    await join_network(StateDirectory(directory), network.invite, voucher)
    log_path = tmp_path / "contributor.log"
    arguments = ["contribute", str(data_path), "--once", "--directory", str(directory)]
    arguments.append("--allow-battery")
    process = network.cluster.process_group.start_process(
        [sys.executable, "-m", "mirelay", *arguments], log_path
    )

    async def get_exit_code():
        network.cluster.check_processes()
        return process.poll()

    exit_code = await wait_until(get_exit_code, lambda code: code is not None)
    assert exit_code == 0, log_path.read_text()
    settlement = await network.wait_for_settlement(turn.turn_id + 1)
    assert (settlement.outcome, settlement.forfeited) == (Outcome.PAID, 0), settlement
    await network.audit_ledger()
    await network.check_weights(0)
