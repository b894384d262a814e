from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

from mirelay.tasks.backend import REFERENCE_BACKEND, Backend
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.validation.output_cache import HashedWeights, OutputCache
from mirelay.validator.worker import PausableRunner, Worker
from tests.contributor.network import write_dataset


def test_runner_waits_for_permission_before_every_batch():
    calls = Mock()
    runner = PausableRunner(load_task("synthetic-images", TINY_TASK_OPTIONS), calls)
    runner.map_batches(runner.create_initial_weights(0), [{}, {}], calls.evaluate)
    assert [name for name, *_ in calls.method_calls] == ["wait", "evaluate"] * 2


def test_audit_yields_after_any_batch_and_reuses_the_outputs_of_the_gate(tmp_path):
    runner = PausableRunner(load_task("synthetic-images", TINY_TASK_OPTIONS), Mock())
    dataset = runner.task.load_dataset(write_dataset(tmp_path / "secret.json", 0, 1024))
    cache, calibration = OutputCache(runner, dataset), Mock(score_example_count=256)
    version = HashedWeights("0", runner.create_initial_weights(0))
    cache.compute_outputs(version, range(64))
    cache.add_version(calibration, version, Mock(side_effect=[True, False, False]))
    assert (cache.forward_count, cache.find_missing_hash(calibration, ["0"])) == (128, "0")
    cache.add_version(calibration, version)
    assert (cache.forward_count, cache.find_missing_hash(calibration, ["0"])) == (256, None)


def test_batch_is_decoded_once_and_survives_a_task_that_modifies_it(tmp_path, monkeypatch):
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    dataset = task.load_dataset(write_dataset(tmp_path / "secret.json", 0, 1024))
    compute_losses, runner = task.compute_losses, PausableRunner(task, Mock())

    def halve_images(model, batch, generator):
        batch["images"].mul_(0.5)
        return compute_losses(model, batch, generator)

    monkeypatch.setattr(task, "compute_losses", halve_images)
    monkeypatch.setattr(dataset, "load_batch", Mock(wraps=dataset.load_batch))
    cache, weights = OutputCache(runner, dataset), runner.create_initial_weights(0)
    first, second = (
        cache.compute_outputs(HashedWeights(name, weights), range(128))[-1] for name in "ab"
    )
    assert (dataset.load_batch.call_count, first.losses.tolist()) == (2, second.losses.tolist())


def test_large_model_is_evaluated_in_small_batches(tmp_path, monkeypatch):
    runner = PausableRunner(load_task("synthetic-images", TINY_TASK_OPTIONS), Mock())
    dataset = runner.task.load_dataset(write_dataset(tmp_path / "secret.json", 0, 1024))
    monkeypatch.setattr("mirelay.tasks.runner._LARGE_PARAMETER_COUNT", 1)
    version = HashedWeights("0", runner.create_initial_weights(0))
    outputs = OutputCache(runner, dataset).compute_outputs(version, range(64))
    assert [len(item.losses) for item in outputs] == [16] * 4


async def test_outputs_of_two_backends_are_never_compared(tmp_path, monkeypatch):
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    path = write_dataset(tmp_path / "secret.json", 0, 1024)

    def select_by_norm(runner, weights, dataset, delta_norm):
        runner.evaluation_backend = Backend("cpu") if delta_norm > 1 else REFERENCE_BACKEND

    monkeypatch.setattr("mirelay.validator.worker.load_pinned_task", lambda *_: task)
    monkeypatch.setattr("mirelay.validator.worker.select_evaluation_backend", select_by_norm)
    with ThreadPoolExecutor(1) as executor:
        worker = Worker(Mock(secret_data=path, thread_count=0), None, executor)
        await worker.load_secret(task.load_dataset(path).compute_fingerprint())
    head, detector = (
        HashedWeights("0", worker.runner.create_initial_weights(0)),
        worker.cache.copy_detector,
    )
    forward_counts = []
    for delta_norm in (4, 2, 1):
        assert not worker.has_backend_for(delta_norm)
        worker.select_backend(head.weights, delta_norm)
        assert worker.has_backend_for(0.9 * delta_norm)
        worker.cache.compute_outputs(head, range(64))
        forward_counts.append(worker.cache.forward_count)
    assert (forward_counts, worker.cache.copy_detector) == ([64, 64, 128], detector)
