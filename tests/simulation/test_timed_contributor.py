"""The records of an honest contributor, against a real replica and validator."""

import contextlib

import pytest

from mirelay.simulation.history import (
    DeltaScaled,
    History,
    HistoryWriter,
    TurnTrained,
    UploadStarted,
)
from mirelay.simulation.performance.timed_contributor import TimedContributor
from tests.contributor.network import open_device, run_network


class OversteppingContributor(TimedContributor):
    async def get_trained_weights(self):
        self.step_count = self.trainer.session.step_count
        weights = await super().get_trained_weights()
        delta = weights.parameters - self.trainer.base.weights.parameters
        norm = self.trainer.metric.compute_delta_norm(self.trainer.base.weights, weights)
        factor = 2.8 * self.trainer.limits.max_norm / norm
        weights.parameters += (factor - 1) * delta
        return weights


@pytest.mark.slow
async def test_steps_and_a_delta_that_the_self_check_scales_down_are_recorded(tmp_path):
    with contextlib.closing(HistoryWriter(tmp_path / "history", "honest")) as writer:
        async with (
            run_network(tmp_path) as network,
            open_device(await network.create_account("honest")) as (client, device),
        ):
            options = network.create_options(turn_count=1)
            contributor = OversteppingContributor(client, device, options, writer, 1)
            await contributor.run(1)

    history = History.load(tmp_path / "history")
    assert history.select_records(DeltaScaled) == [DeltaScaled(1)]
    records = history.select_records(TurnTrained)
    assert sum(record.step_count for record in records) == contributor.step_count > 0
    assert set(history.select_records(UploadStarted)) == {UploadStarted(1)}
