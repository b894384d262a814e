"""Buffers do not shrink with a segment, and frozen tensors are not in it."""

from dataclasses import replace

import pytest

from mirelay.cli.sessions import Session
from mirelay.contributor.pacing import Pacer, TurnBudget, can_meet_deadline, estimate_latency_ms
from mirelay.contributor.requirements import LimitError, Limits
from mirelay.contributor.trainer import Trainer
from mirelay.contributor.work import fetch_terms
from tests.contributor.regression_network import run_regression_network

TABLE_SOURCE = """
class InputLayer(nn.Identity):
    def __init__(self):
        super().__init__()
        table = torch.ones(1000, 1000)
        %s
"""
BUFFER_SOURCE = TABLE_SOURCE % 'self.register_buffer("table", table)'
FROZEN_SOURCE = TABLE_SOURCE % "self.table = nn.Parameter(table, requires_grad=False)"
BUDGET = TurnBudget(
    interval_ms=2000, byte_count=10_000, fixed_byte_count=5000, uplink_bytes_per_s=1000
)


@pytest.mark.parametrize(
    ("source", "is_refused"),
    [(BUFFER_SOURCE, True), (FROZEN_SOURCE, False)],
    ids=["buffer", "frozen"],
)
async def test_check_and_limits_use_the_size_of_a_real_turn(tmp_path, source, is_refused):
    async with run_regression_network(tmp_path, source) as network:
        state, data_path = await network.create_account(), tmp_path / "private.npy"
        # The buffer needs 80,000 bytes/s up, and the frozen table would need 1,900 down.
        limits = (
            Limits(upload_bytes_per_s=20_000) if is_refused else Limits(download_bytes_per_s=1000)
        )
        with state.lock_device() as device:
            report = await Session(
                device, data_path, str(tmp_path / "task.py"), Limits()
            ).run_check()
            assert report.turn_bytes == network.operator.config.turn_bytes
            session = Session(device, data_path, str(tmp_path / "task.py"), limits)
            if is_refused:
                with pytest.raises(LimitError, match="--max-upload"):
                    await session.verify_contribution(None)
            else:
                assert (await session.verify_contribution(None)).name == "regression"


async def test_uplink_that_cannot_carry_the_buffers_gets_no_turn(tmp_path):
    async with run_regression_network(tmp_path, BUFFER_SOURCE) as network:
        task, terms = (await network.client.get_genesis()).task, await fetch_terms(network.client)
    trainer = Trainer(task, tmp_path / "task.py", tmp_path / "private.npy")
    trainer.select_examples()
    budget = replace(trainer.warm_up(terms), uplink_bytes_per_s=5000)
    assert not can_meet_deadline(budget, terms.parameters.slack_ms)
    assert estimate_latency_ms(budget) > 1000 * 4_000_000 / 5000


@pytest.mark.parametrize(("due_in_ms", "expected"), [(20_000, 1), (7500, 0.5), (0, 0.24)])
def test_byte_share_applies_only_to_the_bytes_that_can_shrink(due_in_ms, expected):
    assert Pacer(BUDGET).compute_byte_share(due_in_ms, 10_000) == pytest.approx(expected)


def test_late_holder_reserves_the_upload_of_the_buffers():
    pacer = Pacer(BUDGET)
    pacer.record_step(100)
    assert not pacer.should_holder_train(due_in_ms=-2000, slack_ms=10_000)
