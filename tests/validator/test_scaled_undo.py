"""An undo and the running average use a version's scaled delta, and not the submitted one."""

import numpy as np
import pytest

from mirelay.client.exports import export_model
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.validation import gate
from mirelay.weights.scaling import scale_child
from mirelay.weights.snapshot import load_weights
from tests.contributor.network import BALANCE, run_network
from tests.support.averages import compute_expected_average
from tests.support.waiting import wait_until


@pytest.mark.slow
async def test_undo_of_a_scaled_turn_leaves_the_head_and_the_stored_average(tmp_path, monkeypatch):
    def halve_child(limits, sample, child, *_, **__):
        return gate.Acceptance(50, scale_child(sample.parent, child, 50))

    monkeypatch.setattr(gate, "judge_child", halve_child)
    monkeypatch.setattr("mirelay.validation.undo._MIN_LOSS_SHARE", float("inf"))
    for name in "ledger.lineage", "client.averages", "replica.blobs.averages":
        monkeypatch.setattr(f"mirelay.{name}.CHECKPOINT_INTERVAL", 2)
    async with run_network(tmp_path, lease_ms=100_000) as network:
        client, account = network.client, await network.create_account(balance=4 * BALANCE)
        await network.contribute(account, network.create_options(64), turn_count=3)
        await network.operator.undo_version(2, "A backdoor.")
        await wait_until(client.get_averages, lambda items: items and items[-1].version == 4)
        synchronizer = WeightsSynchronizer(client, tmp_path / "weights")
        values = np.stack([(await synchronizer.get_weights(item)).parameters for item in range(5)])
        await export_model(client, path := tmp_path / "model")
    delta = values[2] - values[1]
    max_error = 0.05 * np.linalg.norm(delta)
    values[2:4] -= delta
    assert np.linalg.norm(values[4] - values[3]) < max_error
    error = load_weights(path).parameters - compute_expected_average(values[1:])
    assert np.linalg.norm(error) < max_error
