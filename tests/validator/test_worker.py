import asyncio
import threading
from concurrent.futures import CancelledError, ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from mirelay.tasks.compute.backend import REFERENCE_BACKEND, Backend
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.validation.secret_gradient import compute_secret_gradient
from mirelay.validator.gates import GateRunner
from mirelay.validator.worker import PausableRunner, Worker
from tests.contributor.network import write_dataset


def test_runner_waits_for_permission_before_every_batch():
    calls = Mock()
    runner = PausableRunner(load_task("synthetic-images", TINY_TASK_OPTIONS), calls)
    runner.map_batches(runner.create_initial_weights(0), [{}, {}], calls.evaluate)
    assert [name for name, *_ in calls.method_calls] == ["wait", "evaluate"] * 2


def test_large_model_is_evaluated_in_small_batches(tmp_path, monkeypatch):
    runner = PausableRunner(load_task("synthetic-images", TINY_TASK_OPTIONS), Mock())
    dataset = runner.task.load_dataset(write_dataset(tmp_path / "secret.json", 0, 1024))
    monkeypatch.setattr("mirelay.tasks.training.runner._LARGE_PARAMETER_COUNT", 1)
    batches = runner.load_batches(dataset, np.arange(64))
    assert [len(item["labels"]) for item in batches] == [16] * 4


async def test_losses_of_two_backends_are_never_compared(tmp_path, monkeypatch):
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    path = write_dataset(tmp_path / "secret.json", 0, 1024)

    selected_norms = []

    def select_by_norm(runner, weights, dataset, delta_norm):
        selected_norms.append(delta_norm)
        runner.evaluation_backend = Backend("cpu") if delta_norm > 1 else REFERENCE_BACKEND

    monkeypatch.setattr("mirelay.validator.worker.load_pinned_task", lambda *_: task)
    monkeypatch.setattr("mirelay.validator.worker.select_evaluation_backend", select_by_norm)
    with ThreadPoolExecutor(1) as executor:
        worker = Worker(Mock(secret_data=path, thread_count=0), None, executor)
        await worker.load_secret(task.load_dataset(path).compute_fingerprint())
    head, forward_counts = worker.runner.create_initial_weights(0), []
    reader = Mock(get_weights=AsyncMock(return_value=("hash", head)))
    gates, worker._executor = GateRunner(None, worker, reader, *[None] * 4), ThreadPoolExecutor(1)
    for norm in (4, 2, 1e-4):
        await gates._prepare_sample(0, "hash", Mock(euclidean_norm=norm, sample_size=64))
        forward_counts.append(worker.runner.forward_count)
    assert forward_counts == [64, 64, 128]
    assert selected_norms == [4, 1e-4]  # A gate would wait for a selection.


async def test_samples_depend_on_the_secret_examples_and_the_subject(tmp_path, monkeypatch):
    task, draws = load_task("synthetic-images", TINY_TASK_OPTIONS), []
    monkeypatch.setattr("mirelay.validator.worker.load_pinned_task", lambda *_: task)
    for seed, subject in ((0, "a"), (0, "a"), (0, "b"), (1, "a")):
        path = write_dataset(tmp_path / "secret.json", seed, 1024)
        with ThreadPoolExecutor(1) as executor:
            worker = Worker(Mock(secret_data=path, thread_count=0), None, executor)
            await worker.load_secret(task.load_dataset(path).compute_fingerprint())
        draws.append(worker.create_generator(subject).random())
    assert (draws[0], len(set(draws))) == (draws[1], 3)


async def test_worker_counts_before_its_first_load_and_stops_at_a_batch(tmp_path, monkeypatch):
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    monkeypatch.setattr("mirelay.validator.worker.load_pinned_task", lambda *_: task)
    path = write_dataset(tmp_path / "secret.json", 0, 1024)
    with ThreadPoolExecutor(1) as executor:
        worker = Worker(Mock(secret_data=path, thread_count=0), None, executor)
        assert worker.forward_count == 0
        await worker.load_secret(task.load_dataset(path).compute_fingerprint())
    worker.is_stopped = True
    with pytest.raises(CancelledError):
        worker.check_evaluation(worker.runner.create_initial_weights(0))


async def test_cancelled_call_ends_at_its_next_batch():
    has_started, may_continue, calls = threading.Event(), threading.Event(), Mock()

    def run_batch():
        has_started.set()
        may_continue.wait()
        worker._start_batch()
        calls.evaluate()

    with ThreadPoolExecutor(1) as executor:
        worker = Worker(Mock(), None, executor)
        task = asyncio.create_task(worker.run_function(run_batch))
        await asyncio.to_thread(has_started.wait)
        task.cancel()
        await asyncio.wait([task])
        may_continue.set()
        await worker.run_function(run_batch)
    assert calls.evaluate.call_count == 1


def test_stopped_gradient_does_not_search_for_raising_examples(tmp_path):
    start_batch = Mock(side_effect=CancelledError)
    runner = PausableRunner(load_task("synthetic-images", TINY_TASK_OPTIONS), Mock(), start_batch)
    dataset = runner.task.load_dataset(write_dataset(tmp_path / "secret.json", 0, 1024))
    arguments = runner.create_initial_weights(0), dataset, np.random.default_rng(0)
    with pytest.raises(CancelledError):
        compute_secret_gradient(runner, *arguments, example_count=64)
    assert start_batch.call_count <= 2
