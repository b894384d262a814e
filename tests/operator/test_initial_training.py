import numpy as np
import pytest

from mirelay.operator.genesis import inputs
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.operator.genesis.training import InitialTrainer
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from tests.support.models import create_specification
from tests.support.operator.initial_training import REPLICAS
from tests.validation.offline_chain import ClusterDataset, ClusterTask


def test_training_stops_before_the_model_overfits():
    runner, dataset, indices = ModelRunner(ClusterTask()), ClusterDataset(1, 256), np.arange(256)
    recipe, initial = create_recipe(runner.task), runner.create_initial_weights(0)
    trainer = InitialTrainer(runner, recipe, dataset, ClusterDataset(2, 1024))
    weights, summary = trainer.train_weights(initial, indices, 10_000)

    assert summary.is_converged
    assert summary.epoch_count < 100
    assert summary.quality == trainer.evaluate_weights(weights)
    with start_recipe_session(runner, recipe, initial, dataset, indices, seed=0) as session:
        while session.step_count * recipe.batch_size < summary.epoch_count * len(dataset):
            run_recipe_step(session, recipe, 0)
        last = session.get_live_weights()
    loss, *other_losses = (
        runner.compute_mean_loss(item, ClusterDataset(3, 1024)) for item in (weights, initial, last)
    )
    assert loss < min(other_losses)


def test_version_0_beats_the_warm_up(tmp_path, monkeypatch):
    task = ClusterTask()
    task.load_dataset = lambda path: ClusterDataset(len(path.name), 8192)
    monkeypatch.setattr(inputs, "load_specified_task", lambda specification: task)
    warm_up, model = (
        create_initial_model(
            create_specification(
                tmp_path,
                REPLICAS,
                task="synthetic-images",
                step_count=24,
                initial_training_seconds=seconds,
            )
        )
        for seconds in (0, None)
    )
    warm_up_loss, loss = (
        ModelRunner(task).compute_mean_loss(item.weights, ClusterDataset(3, 1024))
        for item in (warm_up, model)
    )
    assert loss < warm_up_loss / 2
    assert (model.training.epoch_count, model.training.is_converged) == (20 * 24 * 64 / 8192, False)


def test_small_secret_dataset_is_refused_before_any_training(tmp_path, monkeypatch):
    task = ClusterTask()
    task.load_dataset = lambda path: ClusterDataset(len(path.name), 512)
    task.compute_losses = lambda *arguments: pytest.fail("The model was run.")
    monkeypatch.setattr(inputs, "load_specified_task", lambda specification: task)
    with pytest.raises(ConfigError, match="secret"):
        create_initial_model(create_specification(tmp_path, REPLICAS))
