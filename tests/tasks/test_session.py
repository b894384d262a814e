import numpy as np
import pytest
import torch

from mirelay.tasks.training.runner import ModelRunner
from tests.tasks.example_tasks import MaskedAutoencoderTask, VectorDataset

DATASET = VectorDataset(1, 256)
INDICES = np.arange(len(DATASET))


@pytest.fixture
def runner():
    return ModelRunner(MaskedAutoencoderTask())


@pytest.mark.parametrize("alpha", [0, 0.6, 1])
def test_rebase_moves_the_scaled_delta_to_the_new_version(runner, alpha, monkeypatch):
    monkeypatch.setattr("mirelay.tasks.models.model_state._REBASE_BLOCK_SIZE", 100)
    old, new = runner.create_initial_weights(0), runner.create_initial_weights(1)
    hashes = [version.compute_hash() for version in (old, new)]
    with runner.start_session(old, DATASET, INDICES, seed=0) as session:
        session.run_step()
        delta = session.take_snapshot().parameters - old.parameters
        session.rebase(old, new, alpha)
        weights = session.get_live_weights()
    np.testing.assert_allclose(weights.parameters, new.parameters + alpha * delta, atol=1e-7)
    np.testing.assert_equal(weights.buffers, new.buffers)
    assert [version.compute_hash() for version in (old, new)] == hashes


def test_rebase_keeps_the_optimizer_state_and_the_data_position(runner):
    parent = runner.create_initial_weights(0)
    with (
        runner.start_session(parent, DATASET, INDICES, seed=0) as session,
        runner.start_session(parent, DATASET, INDICES, seed=0) as reference,
    ):
        for _ in range(3):
            snapshot = session.take_snapshot()
            session.rebase(parent, snapshot, alpha=0)
            runner.compute_mean_loss(parent, DATASET)
            session.run_step()
            torch.rand(1)
            reference.run_step()
        assert session.take_snapshot().compute_hash() == reference.take_snapshot().compute_hash()


def test_snapshot_is_unaffected_by_later_steps_until_it_is_reused(runner):
    parent = runner.create_initial_weights(0)
    with runner.start_session(parent, DATASET, INDICES, seed=0) as session:
        snapshot = session.take_snapshot()
        session.run_step()
        assert snapshot.compute_hash() == parent.compute_hash()
        snapshot = session.take_snapshot()
        assert snapshot.compute_hash() == session.get_live_weights().compute_hash()
        assert snapshot.compute_hash() != parent.compute_hash()
    with pytest.raises(RuntimeError, match="closed"):
        session.run_step()
