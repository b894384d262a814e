"""A revert to weights from before a recalibration gets limits that honest turns pass."""

from contextlib import asynccontextmanager

import pytest
from msgspec.structs import replace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.operator import recipes
from mirelay.protocol.commands import ChangeRecipe, OpenChallenge, RevertVersion
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import RecipeRecord
from mirelay.tasks.recipe import RecipeSettings, encode_recipe
from mirelay.validation.calibration import (
    Calibration,
    HarmLimits,
    Interval,
    decode_calibration,
    encode_calibration,
)
from mirelay.validation.widening import widen_calibration
from tests.contributor.network import run_network, write_dataset
from tests.support.networks import connect_network, run_replicas

RECIPE = RecipeSettings(optimizer="adamw", learning_rate=0.004)


def create_calibration(scale):
    return Calibration(
        step_count=10,
        max_step_count=40,
        learning_rate=RECIPE.learning_rate,
        typical_norm=scale,
        norm_range=Interval(0.01, 2 * scale),
        max_tensor_norms={"weight": scale},
        scale_change_ranges={"weight": Interval(-scale, scale)},
        max_buffer_changes={"mean": scale},
        max_cosine=0.5 + scale / 10,
        refusal_limits=HarmLimits(scale, 2 * scale),
        forfeit_limits=HarmLimits(4 * scale, 8 * scale),
        curvature_per_norm=1 / scale,
        gradient_size=scale,
        reference_score=scale,
        gate_example_count=64,
        score_example_count=256,
    )


WIDE, NARROW = create_calibration(4.0), create_calibration(1.0)


async def record_calibration(network, calibration, recipe=RECIPE):
    async with network.operator.connect() as client:
        revision = (await client.get_status()).recipe_revision + 1
    record = RecipeRecord(encode_recipe(recipe), encode_calibration(calibration))
    await network.operator.change_recipe(revision, record, "")


async def fetch_state(network):
    """Return the head's version, the recipe revision and its calibration."""
    async with network.operator.connect() as client:
        status, record = await client.get_status(), await client.get_recipe()
    return status.version, status.recipe_revision, decode_calibration(record.calibration_json)


@asynccontextmanager
async def run_recalibrated_network(directory, turn_count=2, later_turn_count=0, **parameters):
    """Revision 1 has `WIDE`. Revision 2, after `turn_count` turns, has `NARROW`."""
    with run_replicas(directory, 1, parameters) as cluster:
        async with connect_network(cluster, directory) as network:
            contributor = await network.add_contributor()
            for calibration, count in ((WIDE, turn_count), (NARROW, later_turn_count)):
                await record_calibration(network, calibration)
                for _ in range(count):
                    turn = await network.accept_turn(contributor)
                    await network.validator.report_audit(turn.turn_id)
            yield network


def fail_next_request(monkeypatch, operator, request_type):
    async def submit_request(request):
        if not isinstance(request, request_type):
            return await original_function(request)
        monkeypatch.undo()
        raise NetworkUnavailableError("No replica answered.")

    original_function = operator._submit_request
    monkeypatch.setattr(operator, "_submit_request", submit_request)


async def test_honest_turn_passes_after_a_deep_revert(tmp_path):
    async with run_network(tmp_path) as network:
        state = await network.create_account()
        await network.contribute(state)
        *_, calibration = await fetch_state(network)
        limits = {name: limit / 1000 for name, limit in calibration.max_tensor_norms.items()}
        recipe = await recipes.fetch_recipe(network.operator)
        await record_calibration(network, replace(calibration, max_tensor_norms=limits), recipe)
        await network.operator.revert_version(1, "Test")
        (turn,) = await network.contribute(state)
        assert turn.version == 3


async def test_deep_revert_keeps_a_later_recipe_and_its_counts(tmp_path):
    counts = {"step_count": 20, "max_step_count": 80, "gate_example_count": 128}
    recipe = replace(RECIPE, optimizer="muon", learning_rate=0.5, batch_size=8)
    async with run_recalibrated_network(tmp_path) as network:
        await record_calibration(network, replace(NARROW, learning_rate=0.5, **counts), recipe)
        await network.operator.revert_version(1, "Test")
        assert await fetch_state(network) == (3, 4, replace(WIDE, learning_rate=0.5, **counts))
        assert await recipes.fetch_recipe(network.operator) == recipe


async def test_only_reverts_far_below_the_measured_weights_widen_the_limits(tmp_path):
    async with run_recalibrated_network(tmp_path, 10, later_turn_count=3) as network:
        for version, head_version in ((12, 14), (10, 15)):
            await network.operator.revert_version(version, "Test")
            assert await fetch_state(network) == (head_version, 2, NARROW)
        await network.operator.revert_version(9, "Test")
        assert await fetch_state(network) == (16, 3, WIDE)


async def test_interrupted_revert_can_be_repeated(tmp_path, monkeypatch):
    async with run_recalibrated_network(tmp_path) as network:
        fail_next_request(monkeypatch, network.operator, RevertVersion)
        with pytest.raises(NetworkUnavailableError):
            await network.operator.revert_version(1, "Test")
        await network.operator.revert_version(1, "Test")
        assert await fetch_state(network) == (3, 3, WIDE)
        await record_calibration(network, NARROW)
        with pytest.raises(RequestError, match="not a turn in the lineage"):
            await network.operator.revert_version(1, "Test")
        assert await fetch_state(network) == (3, 4, NARROW)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F911: an overturn keeps the limits")
async def test_overturn_widens_the_limits(tmp_path):
    async with run_recalibrated_network(tmp_path, window_ms=300_000) as network:
        challenger = await network.add_contributor()
        await challenger.send_request(OpenChallenge(1, max_bond=1000))
        await network.validator.report_challenge(1, is_upheld=True)
        await network.wait_for_settlement(1)
        assert await fetch_state(network) == (3, 3, WIDE)


async def test_failed_widening_does_not_prevent_the_revert(tmp_path, monkeypatch, caplog):
    async with run_recalibrated_network(tmp_path) as network:
        fail_next_request(monkeypatch, network.operator, ChangeRecipe)
        await network.operator.revert_version(1, "Test")
        assert await fetch_state(network) == (3, 2, NARROW)
        assert "`recalibrate`" in caplog.text


async def test_deep_revert_during_a_recalibration_fails_it(tmp_path, monkeypatch):
    async def revert_and_load_task(operator, client):
        await operator.revert_version(1, "Test")
        return await original_function(operator, client)

    original_function = recipes._load_task
    async with run_network(tmp_path) as network:
        await network.contribute(await network.create_account())
        monkeypatch.setattr(recipes, "_load_task", revert_and_load_task)
        with pytest.raises(ConfigError, match="Version 1 was reverted during the calibration"):
            await recipes.recalibrate_network(
                network.operator,
                {},
                "",
                training_data=write_dataset(tmp_path / "new.json", 79, 16_384),
                secret_data=network.validator_config.secret_data,
                step_count=20,
            )


def test_earlier_limits_follow_the_learning_rate_and_its_decay():
    current = replace(create_calibration(0.5), learning_rate=0.001, rate_factor=0.25)
    widened = widen_calibration(current, RECIPE, WIDE)
    assert (widened.learning_rate, widened.rate_factor) == (0.001, 0.25)
    assert widened.max_tensor_norms == {"weight": 1.0}  # The square root of 1/16, times 4.
    assert widen_calibration(widened, RECIPE, WIDE) == widened
