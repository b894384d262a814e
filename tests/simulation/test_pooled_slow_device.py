"""A pool's process serves the next account if its device cannot become ready in time."""

import pytest

from mirelay.contributor.pacing import TurnBudget
from mirelay.simulation.actors.pooled_contributor import PooledContributor, SlowDeviceError
from mirelay.simulation.history import HistoryWriter
from tests.contributor.network import run_network


class SlowContributor(PooledContributor):
    async def measure_benchmark_budget(self):
        self.benchmark_budget = TurnBudget(startup_ms=10**7)


async def test_device_below_the_minimum_speed_releases_its_process(tmp_path):
    def create_contributor(client, device, options, on_receipt):
        return SlowContributor(client, device, options, history, cpu_speed=1)

    history = HistoryWriter(tmp_path / "history", "pool")
    async with run_network(tmp_path) as network:
        state = await network.create_account()
        with pytest.raises(SlowDeviceError):
            await network.contribute(state, contributor_type=create_contributor)
        assert not (await network.get_account(state)).turn_ids
    history.close()
