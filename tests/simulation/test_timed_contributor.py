"""The records of an honest contributor, against a real replica and validator."""

import contextlib

from mirelay.contributor.work import train_weights
from mirelay.simulation.history import DeltaScaled, History, HistoryWriter
from mirelay.simulation.performance import timed_contributor
from tests.contributor.network import open_device, run_network


async def test_delta_that_the_self_check_scales_down_is_recorded(tmp_path, monkeypatch):
    def train_beyond_norm_limit(inputs):
        parent, weights = inputs.recent_versions[-1].parameters, train_weights(inputs)
        delta = weights.parameters - parent
        factor = 2.8 * inputs.calibration.norm_range.high / float(delta @ delta) ** 0.5
        weights.parameters += (factor - 1) * delta
        return weights

    monkeypatch.setattr(timed_contributor, "train_weights", train_beyond_norm_limit)
    with contextlib.closing(HistoryWriter(tmp_path / "history", "honest")) as history:
        async with (
            run_network(tmp_path) as network,
            open_device(await network.create_account("honest")) as (client, device),
        ):
            options = network.create_options()
            await timed_contributor.TimedContributor(client, device, options, history, 1).run(1)

    assert History.load(tmp_path / "history").select_records(DeltaScaled) == [DeltaScaled(1, 0.25)]
