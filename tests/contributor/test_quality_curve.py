"""The validators' published evaluations."""

import pytest

from tests.contributor.network import run_network
from tests.support.waiting import wait_until


@pytest.mark.slow
async def test_curve_starts_at_version_0(tmp_path):
    async with run_network(tmp_path) as network:
        state = await network.create_account(balance=10_000)
        await network.contribute(state, network.create_options(turn_count=5), turn_count=4)
        overview = await wait_until(
            network.client.get_overview, lambda item: item.ledger.evaluations
        )
    first, second = overview.ledger.evaluations
    assert (first.version, second.version) == (0, 4)
    assert second.loss_micros < first.loss_micros
