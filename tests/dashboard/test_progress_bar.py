"""The bar of a real contributor's turn, in Chromium."""

import pytest

from tests.contributor.network import run_in_background, run_network
from tests.contributor.scripted import HeldTraining
from tests.support.waiting import wait_until


@pytest.mark.slow
async def test_bar_follows_the_time_while_no_step_completes(page, tmp_path):
    async def read_bar_values():
        return await page.locator("progress").evaluate_all("bars => bars.map(bar => bar.value)")

    async with run_network(tmp_path, turn_duration_ms=8000, lease_ms=12_000) as network:
        state, training = await network.create_account(), HeldTraining()
        await page.goto(network.operator.invite.urls[0])
        options = network.create_options(before_step=training)
        async with run_in_background(network.contribute(state, options)):
            await training.is_started.wait()
            await wait_until(read_bar_values, lambda values: values and 0.9 < values[0] < 1)
