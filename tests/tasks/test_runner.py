import weakref
from unittest.mock import Mock

import numpy as np
import pytest
import torch

from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.tasks.task import TaskError, TrainingRecipe
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.manifest import TensorRole
from tests.tasks.example_tasks import MaskedAutoencoderTask, VectorDataset
from tests.tasks.training_steps import list_rate_factors, run_steps

DATASET = VectorDataset(1, 2048)
INDICES = np.arange(len(DATASET))


@pytest.fixture
def runner():
    return ModelRunner(MaskedAutoencoderTask())


def train_turn(runner, parent, seed=0):
    return run_steps(runner, parent, DATASET, INDICES, list_rate_factors(20), seed)


def test_manifest_describes_tied_frozen_and_buffer_tensors(runner):
    specs = {spec.name: spec for spec in runner.manifest.tensors}
    assert specs["3.weight"].aliases == ("6.weight",)
    assert specs["0.bias"].role is TensorRole.FROZEN
    assert specs["1.running_var"].is_non_negative
    assert not specs["1.running_mean"].is_non_negative


def test_turn_lowers_loss_and_changes_only_what_it_may(runner):
    parent = runner.create_initial_weights(0)
    child = train_turn(runner, parent)
    assert runner.compute_mean_loss(child, DATASET) < runner.compute_mean_loss(parent, DATASET)
    assert parent.compute_hash() == runner.create_initial_weights(0).compute_hash()
    assert (child.frozen["0.bias"] == parent.frozen["0.bias"]).all()
    assert child.buffers["1.num_batches_tracked"] == 20


def test_turn_depends_only_on_its_arguments(runner):
    parent = runner.create_initial_weights(0)
    first, other, repeated = (
        train_turn(runner, parent, seed=seed).compute_hash() for seed in (1, 2, 1)
    )
    assert first == repeated != other


def test_equal_seeds_give_equal_masks(runner):
    weights = runner.create_initial_weights(0)
    first, other, repeated = (
        runner.compute_losses(weights, DATASET, INDICES, seed=seed) for seed in (1, 2, 1)
    )
    assert (first == repeated).all()
    assert (first != other).any()


def test_cancelled_turn_does_not_affect_the_next(runner):
    parent = runner.create_initial_weights(0)
    expected = train_turn(runner, parent).compute_hash()
    with pytest.raises(InterruptedError):
        run_steps(
            runner, parent, DATASET, INDICES, iter(Mock(side_effect=[1.0, InterruptedError]), None)
        )
    assert train_turn(runner, parent).compute_hash() == expected


def test_required_examples_account_for_epochs(runner):
    assert runner.count_required_examples(21) == 11 * 64


def test_invalid_arguments_are_refused(runner):
    with pytest.raises(TaskError, match="indices is empty"):
        run_steps(runner, runner.create_initial_weights(0), DATASET, INDICES[:0], [1.0])
    other_runner = ModelRunner(load_task("synthetic-images", TINY_TASK_OPTIONS))
    with pytest.raises(TaskError, match="manifest hash"):
        train_turn(runner, other_runner.create_initial_weights(0))


def test_live_weights_follow_training_without_a_copy(runner):
    hashes = []
    with runner.start_session(
        runner.create_initial_weights(0), DATASET, INDICES, seed=0
    ) as session:
        for step_count in range(1, 21):
            session.run_step()
            weights = session.get_live_weights()
            hashes.append(weights.compute_hash())
            assert weights.buffers["1.num_batches_tracked"] == step_count
        assert weights is session.get_live_weights()
        assert session.take_snapshot().compute_hash() == hashes[-1]
    assert len(set(hashes)) == 20


def test_initial_weights_have_no_subnormal_parameter():
    class SubnormalTask(MaskedAutoencoderTask):
        def create_model(self):
            model = super().create_model()
            model[1].bias.data[:3] = torch.tensor([1e-42, -1e-42, 2.0**-126])
            return model

    weights = ModelRunner(SubnormalTask()).create_initial_weights(0)
    assert weights.get_tensors()["1.bias"][:3].tolist() == [0, 0, 2.0**-126]


def test_optimizer_may_replace_the_data_of_parameters():
    class AssigningOptimizer(torch.optim.SGD):
        def step(self):
            for parameter in self.param_groups[0]["params"]:
                parameter.data = parameter.data + 1

    task = MaskedAutoencoderTask()
    task.recipe = TrainingRecipe(AssigningOptimizer, batch_size=8)
    runner = ModelRunner(task)
    parent = runner.create_initial_weights(0)
    child = run_steps(runner, parent, DATASET, INDICES, [1.0])
    np.testing.assert_array_equal(child.parameters, parent.parameters + 1)


def test_evaluation_reads_read_only_weights_and_keeps_no_reference(runner):
    weights = runner.create_initial_weights(0)
    expected = runner.compute_mean_loss(weights, DATASET)
    weights.parameters.flags.writeable = False
    assert runner.compute_mean_loss(weights, DATASET) == expected
    reference = weakref.ref(weights.parameters)
    del weights
    assert reference() is None


def test_model_that_changes_a_parameter_during_evaluation_is_refused():
    class MutatingTask(MaskedAutoencoderTask):
        def compute_losses(self, model, batch, generator):
            model[0].weight.clamp_(-0.1, 0.1)
            return super().compute_losses(model, batch, generator)

    runner = ModelRunner(MutatingTask())
    with pytest.raises(TaskError, match=r"changed its parameter '0\.weight'"):
        runner.compute_mean_loss(runner.create_initial_weights(0), DATASET)
