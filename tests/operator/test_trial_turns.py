"""`network init` and `set-recipe` pass honest turns through every check of a validator (F1765)."""

import dataclasses

import pytest
from msgspec.structs import replace

from mirelay.operator import trial_turns
from mirelay.operator.genesis import fitting
from mirelay.operator.genesis.creation import initialize_network
from mirelay.operator.genesis.directories import write_network
from mirelay.operator.genesis.training import InitialTrainer
from mirelay.operator.recipes import change_recipe
from mirelay.operator.rehearsals import offline_chain
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.task import TaskError
from mirelay.validation import references, steering
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.public_limits import decode_limits
from tests.operator.regression_network import write_regression_specification
from tests.support.models import create_stub_model
from tests.support.operator.running_changes import measure_recipe, run_regression_network

LATE_DIVERGENCE_SOURCE = """
class DivergingOptimizer(torch.optim.SGD):
    step_count = 0

    def step(self):
        self.step_count += 1
        self.param_groups[0]["lr"] *= 1 if self.step_count < 48 else float("inf")
        super().step()


from mirelay.tasks.task import TrainingRecipe

RegressionTask.recipe = TrainingRecipe(lambda items: DivergingOptimizer(items, 0.003), 32)
"""
ZERO_GRADIENT_SOURCE = """
class FlatTask(RegressionTask):
    def compute_losses(self, model, batch, generator):
        losses = super().compute_losses(model, batch, generator)
        return losses if model.training else losses.detach() + 0 * losses


create_task = FlatTask
"""


@pytest.fixture(autouse=True)
def skip_new_process(monkeypatch):
    monkeypatch.setattr("mirelay.operator.genesis.creation.check_new_process", lambda *_: None)


def check_refusal(specification, directory, error_type, message):
    with pytest.raises(error_type, match=message):
        initialize_network(specification, directory / "network")
    assert not (directory / "network").exists()


def measure_wrong_limits(*arguments, measure_limits=references.measure_limits, **options):
    """Each honest delta is then smaller than the minimum."""
    limits = measure_limits(*arguments, **options)
    return replace(limits, min_norm=limits.max_norm)


def test_version_0_whose_children_fail_the_gate_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(fitting, "measure_limits", measure_wrong_limits)
    specification = write_regression_specification(tmp_path)
    check_refusal(
        specification, tmp_path, CalibrationError, r"3 honest turns .*3 as norm_too_small"
    )


def test_recipe_whose_longest_turn_diverges_is_refused(tmp_path):
    specification = write_regression_specification(tmp_path, LATE_DIVERGENCE_SOURCE, recipe={})
    check_refusal(specification, tmp_path, CalibrationError, r"turns of 48 steps .*non_finite")


@pytest.mark.parametrize(
    ("module", "name"), [(offline_chain, "TurnScorer"), (steering, "measure_limits")]
)
@pytest.mark.parametrize("error_type", [RuntimeError, TaskError])
def test_audit_or_steering_that_raises_is_refused(tmp_path, monkeypatch, module, name, error_type):
    def raise_error(*_, **__):
        raise error_type("the task's defect")

    monkeypatch.setattr(module, name, raise_error)
    check_refusal(write_regression_specification(tmp_path), tmp_path, TaskError, "task's defect")


def test_task_without_a_gradient_in_evaluation_mode_is_refused(tmp_path):
    specification = write_regression_specification(tmp_path, ZERO_GRADIENT_SOURCE)
    check_refusal(specification, tmp_path, TaskError, "no audit could pay a turn")


def test_metric_that_no_replica_would_accept_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(trial_turns, "MAX_METRIC_BYTES", 1)
    specification = write_regression_specification(tmp_path)
    check_refusal(specification, tmp_path, CalibrationError, "lower the recipe's metric.rank")


def test_short_fingerprint_is_refused_before_training(tmp_path, monkeypatch):
    monkeypatch.delattr(InitialTrainer, "train_weights")
    source = "TableDataset.compute_fingerprint = lambda self: hashlib.md5(self.rows).hexdigest()"
    specification = write_regression_specification(tmp_path, source)
    check_refusal(specification, tmp_path, ConfigError, "compute_fingerprint .* expected 64")


def test_genesis_entry_that_does_not_decode_is_not_written(tmp_path):
    model = dataclasses.replace(create_stub_model(), secret_data_hash="5" * 32)
    specification = write_regression_specification(tmp_path)
    with pytest.raises(ConfigError, match=r"genesis entry.*secret_data_hash"):
        write_network(specification, model, tmp_path / "network")


async def test_limits_that_refuse_children_of_the_head_are_not_committed(tmp_path, monkeypatch):
    async with run_regression_network(tmp_path) as network:
        monkeypatch.setattr(references, "measure_limits", measure_wrong_limits)
        with pytest.raises(CalibrationError, match="3 as norm_too_small"):
            await measure_recipe(network, batch_size=16)
        assert (await network.client.get_status()).recipe_revision == 0


async def test_steered_rate_continues_until_the_operator_sets_one(tmp_path):
    """F1806."""
    recipe = {"optimizer": "whitened-muon", "learning_rate": 0.8}
    async with run_regression_network(tmp_path, recipe=recipe) as network:
        client = network.client
        record = replace(await client.get_steering(0), rate_factor_micros=250_000)
        await network.operator.change_recipe(1, await client.get_recipe(0), "", record)
        await measure_recipe(network, batch_size=16)
        assert (await client.get_steering(2)).rate_factor == 0.25
        assert decode_limits((await client.get_recipe(2)).calibration_json).learning_rate == 0.2
        await change_recipe(network.operator, {"learning_rate": 1.2}, "")
        with pytest.raises(ConfigError, match="4 times"):
            await change_recipe(network.operator, {"learning_rate": 3.2}, "")
        await measure_recipe(network, learning_rate=0.1)
        assert (await client.get_steering(3)).rate_factor == 1
