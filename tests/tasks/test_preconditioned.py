"""The preconditioned optimizers in a training session."""

import itertools
from unittest import mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from mirelay.contributor.segment_split import list_trailing_names
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.metric.settings import MetricSettings
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.preconditioned import PreconditionedOptimizer
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import (
    run_recipe_step,
    start_recipe_session,
    train_recipe_turn,
)
from mirelay.tasks.training.runner import ModelRunner
from tests.support.tasks.chat import import_chat
from tests.support.tasks.recipe import ClusterDataset
from tests.support.tasks.speech import import_speech

DATASET = ClusterDataset(1600)


class Network:
    def __init__(self, **overrides):
        self.runner = ModelRunner(load_task("tests.support.tasks.recipe:PlainTask", {}))
        fields = {"optimizer": "natural", "learning_rate": 0.1} | overrides
        self.recipe = create_recipe(self.runner.task, fields)
        self.weights = self.runner.create_initial_weights(0)
        self.metric = measure_metric(self.runner, self.weights, DATASET, np.arange(512))

    def train_turn(self, indices, **changes):
        recipe = replace(self.recipe, **changes)
        return train_recipe_turn(
            self.runner, recipe, [self.weights], 0, DATASET, indices, metric=self.metric
        )


@pytest.mark.parametrize("optimizer", ["natural", "whitened-muon"])
def test_small_update_lowers_the_loss_by_the_rate(optimizer, monkeypatch):
    # A large tensor must not be updated during the backward pass (F1210).
    monkeypatch.setattr("mirelay.tasks.training.session._MIN_EARLY_UPDATE_SIZE", 1)
    network, indices = Network(optimizer=optimizer, learning_rate=0.001), np.arange(96)
    before, after = (
        network.runner.compute_losses(weights, DATASET, indices).mean()
        for weights in (network.weights, network.train_turn(indices))
    )
    assert 1 - after / before == pytest.approx(0.001, rel=0.05)


@pytest.mark.parametrize("optimizer", ["natural", "whitened-muon"])
@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
def test_one_pass_generalizes(optimizer, precision):
    network = Network(optimizer=optimizer, update_example_count=128)
    network.runner.training_backend = Backend(precision=precision)
    trained, held_out = network.train_turn(np.arange(1200)), np.arange(1200, 1600)
    # Predicting only the class frequencies has a loss of 1.07.
    assert network.runner.compute_losses(trained, DATASET, held_out).mean() < 0.8


def test_batch_size_does_not_change_an_update():
    network = Network()
    whole, accumulated = (network.train_turn(np.arange(96), batch_size=size) for size in (96, 8))
    np.testing.assert_allclose(accumulated.parameters, whole.parameters, atol=1e-5)


@pytest.mark.parametrize("example_count", [5, 97, 129, 401])
def test_turn_reads_each_example_once_in_equal_batches(example_count):
    network = Network()
    with mock.patch.object(DATASET, "load_batch", wraps=DATASET.load_batch) as load_batch:
        network.train_turn(np.arange(example_count))
    batches = [call.args[0] for call in load_batch.call_args_list]
    assert np.concatenate(batches).tolist() == list(range(example_count))
    assert np.ptp([len(batch) for batch in batches]) <= 1


def start_split_session(network, example_count):
    indices = np.arange(example_count)
    arguments = network.runner, network.recipe, network.weights, DATASET, indices
    session = start_recipe_session(*arguments, seed=0, metric=network.metric)
    for _ in range(network.recipe.count_max_steps(example_count) - 1):
        run_recipe_step(session, network.recipe, 0)
    session.run_partial_step(list_trailing_names(network.weights.manifest))
    return session


@pytest.mark.parametrize(
    ("example_count", "expected_sizes"), [(96, [32, 32, 30, 2, 2]), (5, [3, 2, 2]), (3, [3, 3])]
)
def test_split_step_has_the_direction_of_a_whole_one(example_count, expected_sizes):
    network = Network(batch_size=32, learning_rate=1e-3)
    expected = network.train_turn(np.arange(example_count)).parameters - network.weights.parameters
    with (
        mock.patch.object(DATASET, "load_batch", wraps=DATASET.load_batch) as load_batch,
        start_split_session(network, example_count) as session,
    ):
        run_recipe_step(session, network.recipe, 0)
        actual = session.get_live_weights().parameters - network.weights.parameters
        assert session.used_example_count == example_count
    assert [len(call.args[0]) for call in load_batch.call_args_list] == expected_sizes
    assert actual @ expected / np.linalg.norm(actual) / np.linalg.norm(expected) > 0.99
    # The last examples are not in the slope of the update, which matters only in a tiny batch.
    max_ratio = 1.05 if example_count > 32 else 2
    assert 0.95 < np.linalg.norm(actual) / np.linalg.norm(expected) < max_ratio


def test_last_step_replaces_the_previous_one_and_changes_only_trailing_parameters():
    network = Network(batch_size=32)
    manifest, head = network.weights.manifest, network.train_turn(np.arange(200, 296))
    start = manifest.parameter_slices[list_trailing_names(manifest)[0]].start

    def compute_delta(parents):
        with start_split_session(network, 96) as session:
            for old, new in itertools.pairwise([network.weights, *parents]):
                session.rebase(old, new, 1.0)
                run_recipe_step(session, network.recipe, 0)
            return (
                session.get_live_weights().parameters - [network.weights, *parents][-1].parameters
            )

    before, after = compute_delta([]), compute_delta([head])
    assert start > 0
    np.testing.assert_allclose(after[:start], before[:start], atol=1e-6)
    assert np.abs(after[start:] - before[start:]).max() > 1e-4
    np.testing.assert_allclose(compute_delta([network.weights, head]), after, atol=1e-6)


def test_interrupted_turn_keeps_its_accumulated_gradient():
    network = Network()
    arguments = network.runner, network.recipe, network.weights, DATASET, np.arange(128)
    with start_recipe_session(*arguments, seed=0, metric=network.metric) as session:
        run_recipe_step(session, network.recipe, 0)
        expected = network.train_turn(np.arange(session.used_example_count))
        assert not np.array_equal(expected.parameters, network.weights.parameters)
        for weights in (session.take_snapshot(), session.get_live_weights()):
            np.testing.assert_allclose(weights.parameters, expected.parameters, atol=1e-6)


def test_label_offset_limits_the_harm_of_a_skewed_turn():
    network = Network()
    network.weights = network.train_turn(np.arange(800))
    skewed = np.append(np.flatnonzero(DATASET.labels == 1)[-100:], np.arange(800, 816))
    plain, corrected = (
        network.runner.compute_mean_loss(
            network.train_turn(skewed, label_counts=counts, learning_rate=0.4), DATASET
        )
        for counts in ((), (1000, 200, 200, 200))
    )
    assert corrected < plain


def test_negative_loss_names_the_alternative():
    network = Network()

    def compute_losses(model, batch, generator):
        return -torch.sigmoid(model(batch["x"])[:, 0])

    arguments = network.runner, network.recipe, network.weights, DATASET, np.arange(64)
    with (
        start_recipe_session(*arguments, seed=0, compute_losses=compute_losses) as session,
        pytest.raises(TaskError, match="optimizer='adamw'"),
    ):
        session.run_step()


@pytest.mark.parametrize("model_type", ["llama", "gpt2", "whisper"])
@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
def test_default_recipe_trains_a_sequence_model(tmp_path, model_type, precision):
    runner, weights, dataset = (
        import_speech(tmp_path)
        if model_type == "whisper"
        else import_chat(tmp_path, {"model_type": model_type})
    )
    runner.training_backend = runner.evaluation_backend = Backend(precision=precision)
    recipe, indices = create_recipe(runner.task), np.arange(len(dataset))
    assert recipe.optimizer == "whitened-muon"
    metric = measure_metric(runner, weights, dataset, indices)
    recipe = replace(recipe, learning_rate=0.03)
    trained = train_recipe_turn(runner, recipe, [weights], 0, dataset, indices, metric=metric)
    before, after = (runner.compute_mean_loss(item, dataset) for item in (weights, trained))
    assert 1 - after / before == pytest.approx(0.03, rel=0.3)


def test_inputs_of_a_conv1d_are_its_rows(tmp_path):
    runner, weights, dataset = import_chat(tmp_path, {"model_type": "gpt2"})
    settings = MetricSettings(output_strength=0)
    metric = measure_metric(runner, weights, dataset, np.arange(len(dataset)), settings)
    rows, columns, _ = metric.tensors["transformer.h.2.mlp.c_fc.weight"]
    assert rows.values.max() > columns.values.max() == 1


def test_rate_without_an_optimizer_selects_adamw(tmp_path):
    recipe = create_recipe(import_chat(tmp_path)[0].task, {"learning_rate": 1e-4})
    assert (recipe.optimizer, recipe.rebase_alpha) == ("adamw", 0.7)


@pytest.mark.parametrize(("example_count", "expected"), [(40, 1), (129, 1), (190, 1), (200, 2)])
def test_update_count_is_the_nearest_to_the_collection_size(example_count, expected):
    network = Network(update_example_count=128, batch_size=8)
    with mock.patch.object(PreconditionedOptimizer, "step", autospec=True) as step:
        network.train_turn(np.arange(example_count))
    assert step.call_count - 1 == expected  # Reading the weights makes one more call.


@pytest.mark.parametrize(
    ("has_batch_norm", "expected_sizes"), [(False, [30, 2, 2]), (True, [24, 8, 8])]
)
def test_split_step_leaves_enough_examples_for_batch_statistics(has_batch_norm, expected_sizes):
    network = Network(batch_size=32)
    arguments = network.runner, network.recipe, network.weights, DATASET, np.arange(32)
    with (
        start_recipe_session(*arguments, seed=0, metric=network.metric) as session,
        mock.patch.object(DATASET, "load_batch", wraps=DATASET.load_batch) as load_batch,
    ):
        session._model.norm = torch.nn.BatchNorm1d(1, affine=False, track_running_stats=False)
        session._model.norm.train(has_batch_norm)
        session.run_partial_step([])
        del session._model.norm
        session.run_step()
    assert [len(call.args[0]) for call in load_batch.call_args_list] == expected_sizes
