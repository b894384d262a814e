"""A running contributor must not accept a turn that only earlier terms let it finish."""

import dataclasses

import pytest

from mirelay.contributor.trainer import Trainer
from mirelay.operator.recipes import change_recipe
from tests.contributor.network import open_device, run_in_background
from tests.contributor.scripted import ScriptedContributor, wait_for_condition


async def shorten_turn(operator):
    values = {"turn_duration_ms": 8000, "turn_timeout_ms": 12_000, "window_ms": 12_000}
    await operator.change_parameters(values, "A short timeout")


async def change_decay(operator):
    await change_recipe(operator, {"decay_version_count": 77}, "")


@pytest.mark.parametrize("change_terms", [shorten_turn, change_decay])
@pytest.mark.parametrize("is_called", [False, True])
async def test_device_that_is_too_slow_for_new_terms_gets_no_turn(
    network, monkeypatch, change_terms, is_called
):
    warm_up, measured_terms = Trainer.warm_up, []

    def warm_up_slowly(trainer, terms):
        measured_terms.append(terms)
        startup_ms = 12_001 if terms.recipe == measured_terms[0].recipe else 10**7
        return dataclasses.replace(warm_up(trainer, terms), startup_ms=startup_ms)

    monkeypatch.setattr(Trainer, "warm_up", warm_up_slowly)
    state = await network.create_account()
    await network.operator.set_paused(True)
    async with open_device(state) as (client, device):
        contributor = ScriptedContributor(client, device, network.create_options())
        await contributor.load_trainer()
        if not is_called:
            await change_terms(network.operator)
        async with run_in_background(contributor.run(1)):
            if is_called:
                await wait_for_condition(lambda: contributor.core.needs_heartbeats)
                await change_terms(network.operator)
                await wait_for_condition(lambda: not contributor.core.needs_heartbeats)
            await network.operator.set_paused(False)
            await wait_for_condition(lambda: contributor.is_too_slow or contributor.core.turn)
            assert (await network.get_account(state)).turn_ids == ()
            assert contributor.is_too_slow
