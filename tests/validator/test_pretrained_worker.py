from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
import torch

from mirelay.protocol.evaluations import create_evaluation
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.training.quality import measure_quality
from mirelay.validator.evaluations import Evaluator
from mirelay.validator.worker import PausableRunner, Worker
from tests.support.tasks.backbones import load_inputs
from tests.tasks.backbone_models import save_model
from tests.tasks.photo_files import write_photos


@pytest.fixture
def inputs(tmp_path):
    runner, weights, _ = load_inputs(save_model(tmp_path / "model", "transformers", "vit"))
    write_photos(tmp_path / "secret" / runner.task.class_names[0], range(6))
    dataset = runner.task.load_dataset(tmp_path / "secret")
    with ThreadPoolExecutor(1) as executor:
        worker = Worker(Mock(), None, executor, first_worker=Mock())
        worker.may_run, worker.secret_data, worker.secret_data_hash = Mock(), dataset, "hash"
        worker.runner = PausableRunner(runner.task, worker.may_run)
        yield SimpleNamespace(worker=worker, weights=weights, wait=worker.may_run.wait)


async def test_evaluation_and_bias_refit_share_one_pass(inputs, monkeypatch):
    worker, weights, sizes = inputs.worker, inputs.weights, []
    task = worker.runner.task
    loss, metrics = measure_quality(worker.runner, weights, worker.secret_data, np.arange(6))
    compute_logits = task.compute_logits

    def count_examples(model, batch):
        sizes.append(len(batch["labels"]))
        return compute_logits(model, batch)

    monkeypatch.setattr(task, "compute_logits", count_examples)
    average = Mock(weights=weights, list_versions=lambda: [1])
    evaluator = Evaluator(None, worker, Mock(get_average=AsyncMock(return_value=average)))
    evaluation, refit = await evaluator.evaluate_average(1)
    assert evaluation == create_evaluation(1, 1, loss, metrics["accuracy"])
    assert (refit.version, sizes) == (1, [2, 6])  # The first two find the output layer.


async def test_both_passes_wait_for_permission_within_a_batch(inputs):
    runner, counts = inputs.worker.runner, []

    def run_both_passes(model, batch):
        counts.append(inputs.wait.call_count)
        with torch.enable_grad():
            loss = runner.task.compute_losses(model, batch, torch.Generator()).sum()
        counts.append(inputs.wait.call_count)
        torch.autograd.grad(loss, [item for item in model.parameters() if item.requires_grad])
        counts.append(inputs.wait.call_count)

    batch = inputs.worker.secret_data.load_batch(np.arange(2))
    await inputs.worker.run_function(runner.map_batches, inputs.weights, [batch], run_both_passes)
    assert min(np.diff(counts)) > 4


def test_filled_prefix_cache_serves_every_secret_example(inputs, monkeypatch):
    worker, batch_sizes = inputs.worker, []
    monkeypatch.setattr(PausableRunner, "max_evaluation_batch_size", 2)
    worker.fill_prefix_cache(inputs.weights)
    byte_count = worker.runner.task.prefix_cache.byte_count
    worker.check_evaluation(inputs.weights)
    assert worker.runner.task.prefix_cache.byte_count == byte_count > 0
    monkeypatch.setattr(worker.runner, "_start_batch", lambda item: batch_sizes.append(2) or item)
    worker.fill_prefix_cache(inputs.weights)
    assert batch_sizes == [2]


def test_reference_turns_use_the_evaluation_backend(inputs):
    backend = Backend(precision="bfloat16")
    inputs.worker.copy_backend(Mock(runner=Mock(evaluation_backend=backend)))
    assert inputs.worker.runner.training_backend == backend
