"""The recipe's settings, and the defaults for a task that has only a model and a loss."""

from unittest import mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional

from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.distillation import add_distillation
from mirelay.tasks.training.label_shift import count_labels
from mirelay.tasks.training.recipe import (
    RecipeSettings,
    create_recipe,
    decode_recipe,
    encode_recipe,
)
from mirelay.tasks.training.recipe_fitting import fit_recipe
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from tests.support.tasks.recipe import CLASS_COUNT, ClusterDataset
from tests.tasks.example_tasks import MaskedAutoencoderTask, VectorDataset


@pytest.fixture(scope="module")
def network():
    runner = ModelRunner(load_task("tests.support.tasks.recipe:PlainTask", {}))
    dataset = ClusterDataset(1600)
    recipe = fit_recipe(runner, dataset, {"epoch_limit": 3}, seed=0)
    weights = train_turn(runner, recipe, runner.create_initial_weights(0), dataset, np.arange(800))
    return runner, dataset, recipe, weights


def train_turn(runner, recipe, parent, dataset, indices):
    with start_recipe_session(runner, recipe, parent, dataset, indices, seed=0) as session:
        for _ in range(recipe.count_max_steps(len(indices))):
            run_recipe_step(session, recipe, 0)
        return session.take_snapshot()


def test_fitted_recipe_approaches_the_optimal_loss(network):
    runner, dataset, recipe, weights = network
    assert recipe.label_counts == (1000, 200, 200, 200)
    optimal_logits = 1.5 * dataset.inputs[:, :CLASS_COUNT] + torch.tensor([5, 1, 1, 1]).log()
    optimal_loss = functional.cross_entropy(optimal_logits, dataset.labels)
    assert runner.compute_mean_loss(weights, dataset) < 1.1 * optimal_loss


@pytest.mark.parametrize("labels", [[3], [0], [1, 2], [0, 1]])
def test_skewed_collection_harms_the_model_only_without_the_correction(network, labels):
    runner, dataset, recipe, parent = network
    indices = np.flatnonzero(np.isin(dataset.labels, labels))[-200:]
    corrected_loss, plain_loss = (
        runner.compute_mean_loss(train_turn(runner, item, parent, dataset, indices), dataset)
        for item in (recipe, replace(recipe, label_counts=()))
    )
    assert corrected_loss < 1.15 * runner.compute_mean_loss(parent, dataset) < plain_loss


def test_distillation_limits_the_harm_of_an_uncorrected_skewed_turn(network):
    runner, dataset, recipe, parent = network
    indices, harms = np.flatnonzero(dataset.labels == 3), []
    for weight in 0, 1:
        settings = replace(recipe, label_counts=(), distillation_weight=weight)
        child = train_turn(runner, settings, parent, dataset, indices)
        harms.append(
            runner.compute_mean_loss(child, dataset) - runner.compute_mean_loss(parent, dataset)
        )
    assert harms[1] < harms[0] / 2


def test_distillation_names_a_model_without_logits():
    compute_losses = add_distillation(lambda model, batch, _: model(batch), 0.3)
    with pytest.raises(TaskError, match="returns logits of shape"):
        compute_losses(nn.Identity(), torch.ones(4), None)


def compute_module_losses(logits, labels, reduction):
    return nn.CrossEntropyLoss(reduction=reduction)(logits, target=labels)


def compute_likelihood_losses(logits, labels, reduction):
    return functional.nll_loss(input=logits.log_softmax(1), target=labels, reduction=reduction)


def compute_contrastive_losses(features, labels, reduction):
    targets = torch.arange(len(labels))
    return functional.cross_entropy(features @ features.T, targets, reduction=reduction)


def compute_token_losses(logits, labels, reduction):
    losses = functional.cross_entropy(logits.repeat(2, 1), labels.repeat(2), reduction=reduction)
    return losses.view(2, -1).mean(dim=0)


@pytest.mark.parametrize(
    ("criterion", "expected"),
    [
        (compute_module_losses, (160, 32, 32, 32)),
        (compute_likelihood_losses, (160, 32, 32, 32)),
        (compute_contrastive_losses, ()),
        (compute_token_losses, ()),
        (lambda outputs, labels, reduction: (outputs[:, 0] - labels).square(), ()),
    ],
)
def test_labels_are_counted_only_for_one_class_per_example(criterion, expected):
    runner = ModelRunner(
        load_task("tests.support.tasks.recipe:PlainTask", {"criterion": criterion})
    )
    weights = runner.create_initial_weights(0)
    assert count_labels(runner, weights, ClusterDataset(256), np.arange(256)) == expected


def test_rate_search_adapts_to_the_scale_of_the_logits(network):
    def compute_scaled_losses(logits, labels, reduction):
        return functional.cross_entropy(0.02 * logits, labels, reduction=reduction)

    _, dataset, recipe, _ = network
    runner = ModelRunner(
        load_task("tests.support.tasks.recipe:PlainTask", {"criterion": compute_scaled_losses})
    )
    assert fit_recipe(runner, dataset, {}, seed=0).learning_rate > 2 * recipe.learning_rate


def test_fitting_halves_the_rate_only_for_a_checkpoint(network):
    runner, dataset, _, _ = network
    random_rate, pretrained_rate = (
        fit_recipe(runner, dataset, {}, seed=0, pretrained_weights=weights).learning_rate
        for weights in (None, runner.create_initial_weights(0))
    )
    assert random_rate == 2 * pretrained_rate


def test_fitting_keeps_the_operators_settings(network):
    runner, dataset, _, _ = network
    recipe = fit_recipe(runner, dataset, {"learning_rate": 0.123, "label_counts": []}, seed=0)
    assert (recipe.learning_rate, recipe.label_counts) == (0.123, ())


def test_large_model_gets_the_lower_metric_rank_unless_the_operator_sets_one(network, monkeypatch):
    runner, dataset, _, _ = network

    def fit_rank(**fields):
        return fit_recipe(runner, dataset, {"optimizer": "natural", **fields}, seed=0).metric.rank

    assert fit_rank() == 192
    limit = runner.manifest.parameter_count - 1
    monkeypatch.setattr("mirelay.tasks.training.recipe_fitting._MAX_HIGH_RANK_PARAMETERS", limit)
    assert (fit_rank(), fit_rank(metric={"rank": 100})) == (64, 100)


def test_fitting_names_unusable_training_data(network):
    runner, dataset = network[0], ClusterDataset(16)
    with pytest.raises(TaskError, match="training_data has 8 examples"):
        fit_recipe(runner, ClusterDataset(8), {}, seed=0)
    dataset.inputs[:] = torch.nan
    with pytest.raises(TaskError, match="NaN or infinite"):
        fit_recipe(runner, dataset, {}, seed=0)


def test_task_with_its_own_optimizer_keeps_it_and_can_change_its_rate():
    dataset, results = VectorDataset(0, 64), []
    for task_rate, overrides in (0.003, {"learning_rate": 0.01}), (0.01, {}), (0.003, {}):
        runner = ModelRunner(MaskedAutoencoderTask(task_rate))
        recipe = create_recipe(runner.task, overrides)
        assert (recipe.optimizer, recipe.batch_size, recipe.epoch_limit) == ("task", 64, 2)
        parent = runner.create_initial_weights(0)
        results.append(train_turn(runner, recipe, parent, dataset, np.arange(64)).compute_hash())
    assert results[0] == results[1] != results[2]


def test_task_without_a_recipe_uses_adamw_and_reads_each_example_once(network):
    runner, dataset, _, weights = network
    recipe, spy, indices = create_recipe(runner.task), mock.Mock(wraps=dataset), np.arange(320)
    train_turn(runner, recipe, weights, spy, indices)
    batches = [call.args[0] for call in spy.load_batch.call_args_list]
    assert recipe.optimizer == "adamw"
    assert np.concatenate(batches).tolist() == indices.tolist()


def test_recipe_survives_encoding(network):
    assert decode_recipe(encode_recipe(network[2])) == network[2]


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"lr": 0.1}, "unknown field `lr`; the settings are optimizer, learning_rate"),
        ({"learning_rate": float("nan")}, "learning_rate"),
        ({"learning_rate": None}, "requires a learning_rate"),
        ({"optimizer": "sgd"}, "'sgd'"),
        ({"rebase_alpha": 1.5}, "rebase_alpha"),
    ],
)
def test_invalid_setting_is_named(network, overrides, message):
    with pytest.raises(TaskError, match=message):
        create_recipe(network[0].task, overrides)


def test_small_turn_has_fewer_epochs():
    recipe = RecipeSettings(optimizer="task", batch_size=16, epoch_limit=4)
    assert [recipe.count_max_steps(count) for count in (1, 32, 128, 256, 512)] == [
        1,
        2,
        16,
        64,
        128,
    ]


def test_each_epoch_reads_the_same_examples_in_a_new_order(network):
    runner, dataset, recipe, weights = network
    spy, indices = mock.Mock(wraps=dataset), np.arange(100, 420)
    train_turn(runner, replace(recipe, label_counts=(), epoch_limit=2), weights, spy, indices)
    batches = [call.args[0] for call in spy.load_batch.call_args_list]
    first_epoch, second_epoch = np.reshape(batches, (2, -1)).tolist()
    assert indices.tolist() == first_epoch == sorted(second_epoch) != second_epoch


@pytest.mark.parametrize(
    ("options", "overrides", "expected"),
    [
        ({}, {}, ("muon", 0.0025, 64, 20)),
        ({"preset": "large"}, {}, ("muon", 0.00025, 32, 20)),
        ({"batch_size": 8, "epoch_count": 2}, {"epoch_limit": 5}, ("muon", 0.0025, 8, 5)),
        ({"learning_rate": 0.01}, {}, ("task", None, 32, 6)),
        ({}, {"optimizer": "task"}, ("task", None, 32, 6)),
    ],
)
def test_overrides_precede_task_options_which_precede_defaults(options, overrides, expected):
    recipe = create_recipe(load_task("masked-photos", options), overrides)
    assert (
        recipe.optimizer,
        recipe.learning_rate,
        recipe.batch_size,
        recipe.epoch_limit,
    ) == expected


@pytest.mark.parametrize("is_pretrained", [False, True])
@pytest.mark.parametrize("preset", ["mini", "large"])
def test_photo_classifier_reads_a_collection_of_100_at_most_twice(preset, is_pretrained):
    task = load_task("photo-classes", {"class_names": ["a", "b"], "preset": preset})
    recipe = create_recipe(task, is_pretrained=is_pretrained)
    assert 100 <= recipe.count_max_steps(100) * recipe.batch_size <= 200


def test_recipe_of_an_earlier_release_decodes_without_its_export_setting():
    stored = '{"export_version_count":32,"label_counts":[1,2],"optimizer":"task"}'
    assert decode_recipe(stored) == RecipeSettings(optimizer="task", label_counts=(1, 2))


def test_rate_warms_up_in_each_turn_and_stays_useful_in_a_long_chain():
    recipe = RecipeSettings(optimizer="task", warmup_step_count=4)
    factors = [recipe.compute_rate_factor(step_index, 0) for step_index in (0, 1, 3, 1000)]
    assert factors == [0.25, 0.5, 1, 1]
    assert 0.01 < recipe.compute_rate_factor(9, 50_000) < recipe.compute_rate_factor(9, 100) / 5
