"""What every turn must do is measured before a deposit, and never skipped."""

import dataclasses
import time

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.cli import sessions
from mirelay.contributor.check import findings, practice
from mirelay.contributor.head_tracker import HeldVersion
from mirelay.contributor.requirements import Limits
from mirelay.contributor.work import fetch_terms
from mirelay.operator.configuration.minimum_turn import fit_earlier_timeout
from mirelay.protocol.network import RecipeRecord
from mirelay.tasks.training.recipe import create_recipe, encode_recipe
from mirelay.validation.public_limits import encode_limits
from tests.contributor.network import calibrate_once
from tests.contributor.scripted import CrashingContributor
from tests.support.contributor.findings import RESULT, TERMS


async def test_startup_includes_the_steps_for_the_minimum_of_the_task(network, trainer):
    trainer.runner.task.min_example_count = 300
    budget = trainer.warm_up(await fetch_terms(network.client))
    assert budget.required_step_count * trainer.recipe.batch_size >= 300
    assert budget.startup_ms > (budget.required_step_count - 1) * budget.step_ms > 0


async def test_minimum_of_the_task_outranks_the_calibrated_steps(network, trainer):
    terms = await fetch_terms(network.client)
    trainer.warm_up(terms)
    step_count = trainer.limits.max_step_count + 1
    trainer.runner.task.min_example_count = step_count * trainer.recipe.batch_size
    budget = trainer.warm_up(terms)
    assert budget.required_step_count == budget.max_step_count == step_count


@pytest.mark.slow
async def test_minimum_far_above_the_calibrated_steps_passes_the_self_check(network, trainer):
    """F1741: an existing network whose turns are far shorter than the minimum keeps training."""
    terms = await fetch_terms(network.client)
    trainer.warm_up(terms)
    step_count = 4 * trainer.limits.max_step_count
    trainer.runner.task.min_example_count = step_count * trainer.recipe.batch_size
    trainer.indices = np.resize(trainer.indices, trainer.runner.task.min_example_count)
    weights = calibrate_once().weights
    budget = trainer.start_session(HeldVersion(0, weights.compute_hash(), weights), terms)
    assert budget.required_step_count == step_count
    for _ in range(step_count):
        trainer.run_step()
    trainer.check_result(trainer.encode_result(1, trainer.get_trained_weights(), byte_share=1.0))


@pytest.mark.parametrize("optimizer", ["adamw", "natural"])
@pytest.mark.parametrize(
    ("batch_size", "example_count"),
    [(8, 100), (8, 400), (32, 100), (32, 131), (64, 130), (128, 130)],
)
async def test_required_steps_read_100_examples(
    network, trainer, optimizer, batch_size, example_count
):
    """F1741"""
    terms = await fetch_terms(network.client)
    recipe = create_recipe(trainer.runner.task, {"optimizer": optimizer, "batch_size": batch_size})
    terms = dataclasses.replace(
        terms, recipe=replace(terms.recipe, recipe_json=encode_recipe(recipe))
    )
    trainer.indices, weights = trainer.indices[:example_count], calibrate_once().weights
    budget = trainer.start_session(HeldVersion(0, weights.compute_hash(), weights), terms)
    for _ in range(budget.required_step_count):
        trainer.run_step()
    assert 100 <= trainer.session.used_example_count < 100 + batch_size


@pytest.mark.parametrize(("step_count", "is_extended"), [(4, True), (13, True), (64, False)])
async def test_activation_extends_the_timeout_of_short_turns(network, step_count, is_extended):
    """F1741"""
    model, parameters = calibrate_once(), await network.client.get_parameters()
    record = RecipeRecord(
        encode_recipe(replace(model.recipe, batch_size=8)),
        encode_limits(replace(model.limits, step_count=step_count)),
    )
    parameters = replace(parameters, turn_duration_ms=60_000, turn_timeout_ms=75_000)
    timeout_ms = fit_earlier_timeout(parameters, record).turn_timeout_ms
    assert (timeout_ms > 75_000) == is_extended
    assert timeout_ms >= 2 * 13 * 60_000 / step_count


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="F1975: a timeout that is too short for 100 examples stops upgraded contributors",
)
async def test_contributor_of_a_short_turn_fits_before_the_activation(
    network, trainer, monkeypatch
):
    """Two steps of 8 examples fill the turn, as 0.4.0 may have calibrated it."""
    delay_s, get_time, run_step = 0, time.monotonic, trainer.run_step

    def run_slow_step():
        nonlocal delay_s
        run_step()
        delay_s += 30

    terms = await fetch_terms(network.client)
    recipe = create_recipe(trainer.runner.task, {"batch_size": 8})
    terms = dataclasses.replace(
        terms,
        recipe=replace(terms.recipe, recipe_json=encode_recipe(recipe)),
        parameters=replace(terms.parameters, turn_duration_ms=60_000, turn_timeout_ms=75_000),
    )
    with monkeypatch.context() as patch:
        patch.setattr(trainer, "run_step", run_slow_step)
        patch.setattr(time, "monotonic", lambda: get_time() + delay_s)
        budget = trainer.warm_up(terms)
    assert budget.required_step_count * 8 >= 100
    assert budget.startup_ms <= terms.parameters.turn_timeout_ms  # Otherwise it takes no turn.


async def test_startup_includes_the_scan_of_the_data(network, trainer, monkeypatch):
    delay_s, get_time = 0, time.monotonic

    def scan_slowly():
        nonlocal delay_s
        delay_s += 1000

    terms = await fetch_terms(network.client)
    with monkeypatch.context() as patch:
        patch.setattr(trainer, "read_data_stamps", scan_slowly)
        patch.setattr(time, "monotonic", lambda: get_time() + delay_s)
        assert trainer.warm_up(terms).startup_ms > 1_000_000


async def test_practice_turn_runs_the_required_steps(network, monkeypatch):
    async def fetch_short_terms(*arguments):
        terms = await fetch_terms(*arguments)
        return dataclasses.replace(terms, parameters=replace(terms.parameters, turn_duration_ms=1))

    monkeypatch.setattr("mirelay.contributor.worker.fetch_terms", fetch_short_terms)
    monkeypatch.setattr("mirelay.contributor.trainer.count_required_steps", lambda *_: 10)
    with (await network.create_account()).lock_device() as device:
        turn = practice.PracticeTurn(network.client, device, network.create_options())
        assert (await turn.run()).step_count == 10


def test_check_fails_if_the_shortest_turn_exceeds_the_timeout():
    finding = findings.assess_speed(replace(RESULT, shortest_turn_s=291.0), TERMS)
    assert finding.verdict is findings.Verdict.FAILED
    assert "mirelay network activate-rules" in finding.remedy


async def test_restart_during_a_turn_polls_before_it_indexes(network, monkeypatch):
    async def count_indexings():
        paths = []
        monkeypatch.setattr(sessions, "index_with_progress", lambda *_, **__: paths.append(1))
        with state.lock_device() as device:
            session = sessions.Session(device, state.path, None, Limits())
            session.prepare_data(await session.verify_contribution(None))
        return len(paths)

    state = await network.create_account()
    assert await count_indexings() == 1
    with pytest.raises(InterruptedError):
        await network.contribute(state, contributor_type=CrashingContributor)
    assert await count_indexings() == 0
