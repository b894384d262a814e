"""`set` and `set-recipe` commit only what honest turns can pass."""

import pytest

from mirelay.operator import recipes
from mirelay.operator.recipes import change_recipe, fetch_recipe
from mirelay.protocol.commands import ChangeRecipe
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.errors import RequestError
from mirelay.protocol.signing import SigningKey
from tests.support.networks import connect_network, run_replicas
from tests.support.operator.running_changes import measure_recipe, run_regression_network


@pytest.mark.slow
async def test_new_optimizer_gets_its_own_learning_rate(tmp_path):
    recipe = {"optimizer": "muon", "learning_rate": 0.007}  # The search never gives this rate.
    async with run_regression_network(tmp_path, recipe=recipe) as network:
        assert (await measure_recipe(network, optimizer="muon")).current.learning_rate == 0.007
        assert (await measure_recipe(network, optimizer="adamw")).current.learning_rate != 0.007
        assert (await measure_recipe(network, optimizer="task")).current.learning_rate is None
        assert (await measure_recipe(network, optimizer="adamw")).current.learning_rate > 0


async def test_measurement_keeps_empty_label_counts(tmp_path, monkeypatch):
    async with run_regression_network(tmp_path) as network:
        monkeypatch.setattr("mirelay.tasks.training.recipe_fitting.count_labels", lambda *_: (5, 5))
        change = await measure_recipe(network)
        assert change.current == change.previous
        assert (await measure_recipe(network, label_counts="[]")).current.label_counts == ()


async def test_rotation_during_a_measurement_fails_it(tmp_path, monkeypatch):
    async def rotate_and_load_task(operator, client):
        await operator.rotate_secret("7" * 64)
        return await original_function(operator, client)

    original_function = recipes._load_task
    monkeypatch.setattr(recipes, "_load_task", rotate_and_load_task)
    async with run_regression_network(tmp_path) as network:
        with pytest.raises(ConfigError, match="secret_data_hash changed"):
            await measure_recipe(network)


async def test_untested_learning_rate_needs_a_measurement(tmp_path):
    async with run_regression_network(tmp_path) as network:
        await change_recipe(network.operator, {"learning_rate": "0.005"}, "")
        for rate in ("0.009", "1e-09"):
            with pytest.raises(ConfigError, match=f"learning_rate={rate} .*--secret-data"):
                await change_recipe(network.operator, {"learning_rate": rate}, "")
        assert (await fetch_recipe(network.operator)).learning_rate == 0.005


@pytest.mark.parametrize("worker_count", [0, 1])
async def test_recipe_of_a_model_with_many_tensors_can_change(tmp_path, worker_count):
    async with run_regression_network(tmp_path, 10_000, worker_count) as network:
        await change_recipe(network.operator, {"learning_rate": "0.002"}, "")
        assert (await fetch_recipe(network.operator)).learning_rate == 0.002
        request = ChangeRecipe(2, await network.client.get_recipe(0), "")
        with pytest.raises(RequestError, match="exceeds 65536 bytes"):
            await network.client.submit_request(SigningKey.generate(), request)


async def test_unusable_gate_timeout_is_refused_only_when_it_changes(tmp_path):
    with run_replicas(tmp_path, 1, {"gate_timeout_ms": 500, "window_ms": 60_000}) as cluster:
        async with connect_network(cluster, tmp_path) as network:
            change_parameters = network.operator.change_parameters
            await change_parameters({"deposit": 500}, "")
            await change_parameters({"gate_timeout_ms": 2000}, "")
            for values in ({"gate_timeout_ms": 5}, {"turn_duration_ms": 60_000}):
                with pytest.raises(ConfigError, match="Honest turns are voided: gate_timeout_ms"):
                    await change_parameters(values, "")
