import numpy as np
import pytest
import torch

from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.manifest import TensorRole
from tests.tasks.example_tasks import create_dataset
from tests.tasks.training_steps import list_rate_factors, run_steps

INDICES = np.arange(2560)
TINY_TOKEN_OPTIONS = {
    "sequence_length": 8,
    "vocabulary_size": 64,
    "topic_count": 32,
    "phrases_per_topic": 32,
    "embedding_size": 16,
    "hidden_size": 128,
    "learning_rate": 0.005,
}


@pytest.fixture
def task():
    return load_task("masked-tokens", TINY_TOKEN_OPTIONS)


def test_model_has_tied_frozen_and_buffer_tensors(task):
    specs = {spec.name: spec for spec in ModelRunner(task).manifest.tensors}
    assert specs["embedding.weight"].aliases == ("decoder.weight",)
    assert specs["mask_embeddings"].role is TensorRole.FROZEN
    assert specs["blocks.0.1.running_var"].role is TensorRole.BUFFER


def test_example_depends_only_on_seed_and_index(task, tmp_path):
    first, other = (create_dataset(task, tmp_path, seed) for seed in (1, 2))
    tokens = first.load_batch(INDICES)["tokens"]
    assert torch.equal(first.load_batch(INDICES[::-1])["tokens"], tokens.flip(0))
    assert not torch.equal(other.load_batch(INDICES)["tokens"], tokens)
    assert first.compute_fingerprint() != other.compute_fingerprint()


@pytest.mark.parametrize(
    ("options", "low", "high"),
    [({"label_noise": 0.1}, 0.08, 0.17), ({"feature_shift": 4.0}, 0.05, 0.4)],
)
def test_noise_and_shift_replace_a_share_of_tokens(task, tmp_path, options, low, high):
    clean, distorted = (
        create_dataset(task, tmp_path, 1, **arguments).load_batch(INDICES)["tokens"]
        for arguments in ({}, options)
    )
    assert low < (clean != distorted).float().mean() < high


def test_label_concentration_skews_the_topics(task, tmp_path):
    uniform, skewed = (
        np.bincount(create_dataset(task, tmp_path, 1, **options).get_groups(INDICES)).max()
        for options in ({}, {"label_concentration": 0.1})
    )
    assert skewed > 3 * uniform


def test_model_cannot_see_masked_tokens(task):
    model, masked_offsets = task.create_model().eval(), torch.tensor([[1, 5]])
    tokens = torch.arange(8)[None]
    changed = tokens.scatter(1, masked_offsets, 20)
    assert torch.equal(model(tokens, masked_offsets), model(changed, masked_offsets))


def test_turn_lowers_the_held_out_loss(task, tmp_path):
    runner = ModelRunner(task)
    parent, test_data = runner.create_initial_weights(0), create_dataset(task, tmp_path, 1, 1024)
    child = run_steps(
        runner, parent, create_dataset(task, tmp_path, 2), INDICES, list_rate_factors(20)
    )
    child_loss = runner.compute_mean_loss(child, test_data)
    assert child_loss < runner.compute_mean_loss(parent, test_data) - 0.1


def test_invalid_option_error_lists_the_options():
    with pytest.raises(TaskError, match=r"'masked-tokens'.*sequence_length"):
        load_task("masked-tokens", {"image_size": 8})
