"""A task on subset files behaves as the task does on the same examples of the source."""

import json
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from mirelay.contributor.trainer import Trainer
from mirelay.protocol.network import TaskSpecification
from mirelay.simulation.data.subset_task import create_task
from mirelay.simulation.data.subsets import (
    DATA_PATH_VARIABLE,
    SubsetLoader,
    SubsetWriter,
)
from mirelay.simulation.observers.scoring import ScoringSet
from mirelay.tasks import task as protocols
from mirelay.tasks.data.subsets import create_subset
from mirelay.tasks.models.model_state import write_weights
from mirelay.tasks.registry import find_task_source, load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.tasks.training.runner import ModelRunner
from tests.simulation.table_task import RegressionTask, write_table
from tests.tasks.example_tasks import create_dataset
from tests.tasks.photo_files import write_photos

INDICES = np.arange(900, 0, -3)


@pytest.fixture
def datasets(tmp_path):
    """Return the original task with the source, and the adapted task with the subset."""
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    source = create_dataset(task, tmp_path, seed=1, example_count=1000)
    path = SubsetWriter(source, tmp_path / "dataset-1.json", tmp_path).write_subset("a", INDICES)
    adapted_task = create_task("synthetic-images", dict(TINY_TASK_OPTIONS))
    return task, source, adapted_task, adapted_task.load_dataset(path)


def test_adapted_task_keeps_the_abilities(datasets):
    task, source, adapted_task, subset = datasets
    indices, model, generator = np.arange(40), task.create_model(), torch.Generator()
    source_indices = INDICES[indices]

    compute_losses = adapted_task.create_training_loss(subset, indices)
    compute_expected = task.create_training_loss(source, source_indices)

    expected_losses = compute_expected(model, source.load_batch(source_indices), generator)
    assert compute_losses(model, subset.load_batch(indices), generator).equal(expected_losses)
    assert np.array_equal(subset.get_groups(indices), source.get_groups(source_indices))
    expected_labels = task.flip_labels(source).load_batch(source_indices)["labels"]
    assert adapted_task.flip_labels(subset).load_batch(indices)["labels"].equal(expected_labels)
    for ability in (protocols.ClassifierTask, protocols.MetricTask, protocols.EvidenceTask):
        assert isinstance(adapted_task, ability)


def test_trainer_loads_a_subset_of_photos(tmp_path):
    source_path = write_photos(tmp_path / "photos", range(8))
    source = load_task("masked-photos", {"preset": "mini"}).load_dataset(source_path)
    path = SubsetWriter(source, source_path, tmp_path).write_subset("a", np.array([5, 2]))
    options = json.dumps({"name": "masked-photos", "options": {"preset": "mini"}})
    name = f"{create_task.__module__}:create_task"
    source_hash = find_task_source(name, None).compute_hash()
    task = TaskSpecification(name, options, "", "", source_hash=source_hash, recipe_json="{}")

    dataset = Trainer(task, None, path).dataset

    assert dataset.get_example_ids().tolist() == source.get_example_ids()[[5, 2]].tolist()


def test_subset_has_the_sources_of_its_examples():
    subset = create_subset(SimpleNamespace(get_sources=lambda indices: indices // 100), INDICES)

    assert isinstance(subset, protocols.SourcedDataset)
    assert not isinstance(subset, protocols.GroupedDataset)
    assert subset.get_sources(np.array([0, 1, 299])).tolist() == [9, 8, 0]


def test_score_has_the_loss_and_the_accuracy_of_the_model(datasets):
    task, source, adapted_task, subset = datasets
    runner, model, batch = (
        ModelRunner(adapted_task),
        task.create_model(),
        source.load_batch(INDICES),
    )
    write_weights(model, weights := runner.create_initial_weights(0))
    correct_count = (model(batch["images"]).argmax(dim=1) == batch["labels"]).sum().item()

    score = ScoringSet(adapted_task, subset).score_weights(weights, thread_count=2)

    assert correct_count > 0
    assert score.metrics == {"accuracy": pytest.approx(correct_count / len(INDICES))}
    assert score.test_loss == pytest.approx(runner.compute_mean_loss(weights, subset))


def test_source_may_move_but_not_change(tmp_path, monkeypatch):
    task, source_path = RegressionTask(), write_table(tmp_path / "table.npy")
    writer = SubsetWriter(task.load_dataset(source_path), source_path, tmp_path)
    path = writer.write_subset("a", INDICES)
    monkeypatch.setenv(DATA_PATH_VARIABLE, str(source_path.rename(tmp_path / "moved.npy")))

    subset = SubsetLoader(task).load_subset(path)

    assert subset.load_batch(np.arange(2))["rows"][:, 0].tolist() == [900, 897]
    assert not isinstance(subset, protocols.GroupedDataset | protocols.SourcedDataset)
    write_table(tmp_path / "moved.npy", seed=1)
    with pytest.raises(protocols.TaskError, match="is a subset of one with fingerprint"):
        SubsetLoader(task).load_subset(path)
