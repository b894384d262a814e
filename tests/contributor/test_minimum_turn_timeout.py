"""The timeout of a turn keeps room for the task's `min_example_count`."""

import itertools

import pytest
from msgspec.structs import replace

from mirelay.operator.initial_model import calibrate_model, load_initial_model, save_initial_model
from mirelay.operator.recipes import recalibrate_network
from mirelay.protocol.config_files import ConfigError
from mirelay.validation.warmup import WarmupTrainer
from tests.contributor.network import run_network
from tests.operator.regression_network import write_regression_specification

MINIMUM_SOURCE = "RegressionTask.min_example_count = 1024"
RECIPE = {"learning_rate": 0.003, "batch_size": 32}
STEP_SECONDS = 20
MINIMUM_TURN_MS = 960_000  # 32 steps, with the contributor's margin of 1.5.


def set_timings(monkeypatch, *seconds):
    """The last value repeats."""
    timings = itertools.chain(seconds, itertools.repeat(seconds[-1]))
    monkeypatch.setattr(WarmupTrainer, "measure_step_seconds", lambda *_: next(timings))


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


async def test_recalibration_replaces_the_timing(network, tmp_path, monkeypatch):
    set_timings(monkeypatch, 2 * STEP_SECONDS)
    data = {"training_data": tmp_path / "training.npy", "secret_data": tmp_path / "secret.npy"}
    await recalibrate_network(network.operator, {}, "Test", step_count=12, **data)
    with pytest.raises(ConfigError, match=f"reserves {2 * MINIMUM_TURN_MS} ms"):
        await network.operator.change_parameters({"turn_timeout_ms": MINIMUM_TURN_MS}, "Test")


def test_explicit_timeout_that_excludes_every_machine_is_refused(tmp_path, monkeypatch):
    set_timings(monkeypatch, STEP_SECONDS)
    with pytest.raises(ConfigError, match="need turn_timeout_ms=3840000"):
        calibrate_model(write_specification(tmp_path, turn_timeout_ms=MINIMUM_TURN_MS - 1))


def test_timings_under_a_passing_load_do_not_refuse_a_network(tmp_path, monkeypatch):
    set_timings(
        monkeypatch, *[5 * STEP_SECONDS] * 3, STEP_SECONDS
    )  # The calibration has the first.
    specification = write_specification(tmp_path, turn_timeout_ms=MINIMUM_TURN_MS)
    save_initial_model(calibrate_model(specification), tmp_path / "model")
    assert load_initial_model(specification, tmp_path / "model").minimum_turn_ms == MINIMUM_TURN_MS
