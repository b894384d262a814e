"""Buffers do not shrink with a segment, and frozen tensors are not in it."""

import pytest

from mirelay.cli.sessions import Session
from mirelay.contributor.head_tracker import HeldVersion
from mirelay.contributor.pacing import Pacer, TurnBudget
from mirelay.contributor.requirements import LimitError, Limits
from mirelay.contributor.trainer import Trainer
from mirelay.contributor.work import fetch_terms
from mirelay.tasks.task import TaskError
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
    slot_ms=20_000, byte_count=10_000, fixed_byte_count=5000, uplink_bytes_per_s=1000
)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("source", "is_refused"),
    [(BUFFER_SOURCE, True), (FROZEN_SOURCE, False)],
    ids=["buffer", "frozen"],
)
async def test_check_and_limits_use_the_size_of_a_real_turn(tmp_path, source, is_refused):
    async with run_regression_network(tmp_path, source) as network:
        state, data_path = await network.create_account(), tmp_path / "private.npy"
        # The buffer needs 13,400 bytes/s up, and the frozen table would need 1,900 down.
        limits = (
            Limits(upload_bytes_per_s=10_000) if is_refused else Limits(download_bytes_per_s=1000)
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


async def test_smallest_segment_includes_the_buffers(tmp_path):
    async with run_regression_network(tmp_path, BUFFER_SOURCE) as network:
        task, terms = (await network.client.get_genesis()).task, await fetch_terms(network.client)
    trainer = Trainer(task, tmp_path / "task.py", tmp_path / "private.npy")
    trainer.select_examples()
    assert trainer.warm_up(terms).min_byte_count > 4_000_000


@pytest.mark.parametrize(("slot_elapsed_ms", "expected"), [(0, 1), (9500, 0.5), (20_000, 0.24)])
def test_byte_share_applies_only_to_the_bytes_that_can_shrink(slot_elapsed_ms, expected):
    assert Pacer(BUDGET).compute_byte_share(slot_elapsed_ms) == pytest.approx(expected)


@pytest.mark.parametrize("step_count", [0, 1])
async def test_change_of_a_frozen_parameter_precludes_the_submission(tmp_path, step_count):
    async with run_regression_network(tmp_path, FROZEN_SOURCE) as network:
        task, terms = (await network.client.get_genesis()).task, await fetch_terms(network.client)
    trainer = Trainer(task, tmp_path / "task.py", tmp_path / "private.npy")
    trainer.select_examples()
    weights = trainer.runner.create_initial_weights(0)
    trainer.start_session(HeldVersion(0, weights.compute_hash(), weights), terms)
    for _ in range(step_count):
        trainer.run_step()
    (table,) = weights.frozen.values()
    table.flat[0] += 1
    with pytest.raises(TaskError, match="register it as a buffer"):
        trainer.verify_inputs() if step_count else trainer.run_step()
