"""The timeout of a turn keeps room for the task's `min_example_count`."""

import inspect
import itertools
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from mirelay.cli.network import control
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.minimum_turn import save_minimum_turn_ms
from mirelay.operator.genesis import timing
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.protocol.config_files import ConfigError
from mirelay.simulation.saved_model import load_initial_model, save_initial_model
from tests.contributor.network import run_network
from tests.operator.regression_network import write_regression_specification

MINIMUM_SOURCE = "RegressionTask.min_example_count = 1024"
RECIPE = {"learning_rate": 0.003, "batch_size": 32}
STEP_SECONDS = 20
MINIMUM_TURN_MS = 960_000  # 32 steps, with the contributor's margin of 1.5.


def set_timings(monkeypatch, *seconds):
    """The last value repeats."""
    timings = itertools.chain(seconds, itertools.repeat(seconds[-1]))
    monkeypatch.setattr(timing, "measure_step_seconds", lambda *_: next(timings))


def write_specification(directory, **parameters):
    specification = write_regression_specification(directory, MINIMUM_SOURCE, recipe=RECIPE)
    return replace(specification, parameters=parameters)


async def fetch_timeout_ms(network):
    return (await network.operator.fetch_parameters()).turn_timeout_ms


@pytest.fixture
async def network(tmp_path, monkeypatch):
    def adapt_specification(specification):
        return replace(
            write_specification(tmp_path), replicas=specification.replicas, pool_funding=1
        )

    set_timings(monkeypatch, STEP_SECONDS)
    async with run_network(
        tmp_path, has_validator=False, adapt_specification=adapt_specification
    ) as network:
        yield network


async def test_default_timeout_admits_a_slower_machine_at_every_depth(network):
    assert await fetch_timeout_ms(network) == 4 * MINIMUM_TURN_MS
    await network.operator.change_parameters({"pipeline_depth": 16}, "Test")
    assert await fetch_timeout_ms(network) == 4 * MINIMUM_TURN_MS


async def test_change_that_excludes_every_machine_is_refused(network):
    with pytest.raises(ConfigError, match="min_example_count"):
        await network.operator.change_parameters({"turn_timeout_ms": MINIMUM_TURN_MS - 1}, "Test")
    await network.operator.change_parameters({"turn_timeout_ms": MINIMUM_TURN_MS}, "Test")
    assert await fetch_timeout_ms(network) == MINIMUM_TURN_MS


def test_explicit_timeout_that_excludes_every_machine_is_refused(tmp_path, monkeypatch):
    set_timings(monkeypatch, STEP_SECONDS)
    with pytest.raises(ConfigError, match="need turn_timeout_ms=3840000"):
        create_initial_model(write_specification(tmp_path, turn_timeout_ms=MINIMUM_TURN_MS - 1))


def test_timings_under_a_passing_load_do_not_refuse_a_network(tmp_path, monkeypatch):
    set_timings(monkeypatch, 5 * STEP_SECONDS, 5 * STEP_SECONDS, STEP_SECONDS)
    specification = write_specification(tmp_path, turn_timeout_ms=MINIMUM_TURN_MS)
    save_initial_model(create_initial_model(specification), tmp_path / "model")
    assert load_initial_model(specification, tmp_path / "model").minimum_turn_ms == MINIMUM_TURN_MS


def test_minimum_that_no_turn_can_read_is_refused(tmp_path):
    source = "RegressionTask.min_example_count = 10**9"
    with pytest.raises(ConfigError, match="min_example_count"):
        create_initial_model(write_regression_specification(tmp_path, source))


def test_limits_cover_the_required_steps(tmp_path):
    specification = replace(write_specification(tmp_path), step_count=1)
    assert create_initial_model(specification).limits.max_step_count >= 32


async def test_repeated_activation_extends_a_timeout_that_an_interruption_left(
    network, monkeypatch
):
    """F1927"""
    save_minimum_turn_ms(network.operator.directory, 0)  # An earlier release has measured none.
    monkeypatch.setattr(
        control, "fit_earlier_timeout", lambda item, *_: replace(item, turn_timeout_ms=5_000_000)
    )
    _, lines = await inspect.unwrap(control.activate_rules.callback)(network.operator, ())
    assert "already active" in lines[0]
    assert await fetch_timeout_ms(network) == 5_000_000


async def test_activation_keeps_a_timeout_that_init_has_measured(network, monkeypatch):
    """F2147"""
    monkeypatch.setattr(
        control, "fit_earlier_timeout", lambda item, *_: replace(item, turn_timeout_ms=5_000_000)
    )
    save_minimum_turn_ms(network.operator.directory, 100)
    await inspect.unwrap(control.activate_rules.callback)(network.operator, ())
    assert await fetch_timeout_ms(network) < 5_000_000


async def test_activation_times_the_steps_by_the_calibrated_duration(network, monkeypatch):
    """F2110: a lower `turn_duration_ms` makes no step faster."""
    save_minimum_turn_ms(network.operator.directory, 0)  # An earlier release has measured none.
    parameters = await network.operator.fetch_parameters()
    step_ms = parameters.turn_duration_ms / 32
    lowered = replace(parameters, turn_duration_ms=1000, turn_timeout_ms=2000)
    change_parameters = AsyncMock()
    monkeypatch.setattr(Operator, "fetch_parameters", AsyncMock(return_value=lowered))
    monkeypatch.setattr(Operator, "change_parameters", change_parameters)
    monkeypatch.setattr(control, "describe_change", lambda _: (None, []))
    await inspect.unwrap(control.activate_rules.callback)(network.operator, ())
    change_parameters.assert_awaited_once()
    assert change_parameters.await_args.args[0]["turn_timeout_ms"] >= 2 * 4 * step_ms
