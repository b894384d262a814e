"""The tests run on each device that is present."""

import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from torch.utils.checkpoint import checkpoint

from mirelay.contributor import trainer
from mirelay.tasks.compute import backend_selection
from mirelay.tasks.compute.backend import REFERENCE_BACKEND, Backend
from mirelay.tasks.compute.backend_selection import (
    _has_fast_bfloat16,
    is_bfloat16_sufficient,
    list_devices,
    select_evaluation_backend,
    select_training_backend,
)
from mirelay.tasks.compute.device_transfers import DeviceTransferMode
from mirelay.tasks.models.model_state import create_manifest, read_weights
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from tests.tasks.example_tasks import MaskedAutoencoderTask, VectorDataset

DATASET = VectorDataset(1, 64)
DEVICES = list_devices()
BFLOAT16 = Backend(precision="bfloat16")


@pytest.fixture(autouse=True)
def assume_fast_bfloat16(monkeypatch):
    monkeypatch.setattr(backend_selection, "_has_fast_bfloat16", lambda: True)


@pytest.mark.skipif(not backend_selection.IS_ONEDNN_AVAILABLE, reason="needs oneDNN")
@pytest.mark.parametrize("has_kernels", [False, True])
def test_bfloat16_candidate_depends_on_the_kernels_and_not_on_timing(monkeypatch, has_kernels):
    monkeypatch.setattr(torch.ops.mkldnn, "_is_mkldnn_bf16_supported", lambda: has_kernels)
    assert _has_fast_bfloat16() == has_kernels


def create_runner(transform_losses=lambda losses: losses):
    """`transform_losses` applies on all backends but the reference."""

    class TransformedTask(MaskedAutoencoderTask):
        def compute_losses(self, model, batch, generator):
            losses = super().compute_losses(model, batch, generator)
            is_reference = runner.training_backend == runner.evaluation_backend
            return losses if is_reference else transform_losses(losses)

    runner = ModelRunner(TransformedTask())
    return runner


def select_by_durations(monkeypatch, runner, durations):
    times = itertools.accumulate(
        durations.get(runner.training_backend, 4) for _ in itertools.count()
    )
    monkeypatch.setattr(backend_selection, "time", SimpleNamespace(perf_counter=times.__next__))
    select_training_backend(runner, runner.create_initial_weights(0), DATASET)
    return runner.training_backend


@pytest.mark.parametrize("fastest", [REFERENCE_BACKEND, Backend(), BFLOAT16], ids=str)
def test_fastest_backend_is_selected(monkeypatch, fastest):
    assert select_by_durations(monkeypatch, create_runner(), {fastest: 1}) == fastest


def test_float32_can_be_forced(monkeypatch):
    monkeypatch.setenv("MIRELAY_PRECISION", "float32")
    durations = {BFLOAT16: 1, Backend(): 2}
    assert select_by_durations(monkeypatch, create_runner(), durations) == Backend()


@pytest.mark.parametrize(
    "transform_losses",
    [
        lambda losses: losses + 1,
        lambda losses: 2 * losses - losses.detach(),
        lambda losses: losses * torch.nan,
        lambda losses: losses.view(-2),
    ],
    ids=["loss", "gradient", "nan", "exception"],
)
def test_fast_backend_with_a_wrong_result_is_skipped(monkeypatch, transform_losses):
    runner = create_runner(transform_losses)
    assert select_by_durations(monkeypatch, runner, {BFLOAT16: 1}) == REFERENCE_BACKEND


def test_model_with_dropout_in_a_checkpoint_passes_the_check(monkeypatch):
    class DropoutTask(MaskedAutoencoderTask):
        def compute_losses(self, model, batch, generator):
            losses = super().compute_losses(model, batch, generator)
            layers = torch.nn.Sequential(
                torch.nn.Dropout(), torch.nn.ZeroPad1d((0, 1)), torch.nn.Softplus()
            )
            return checkpoint(layers, losses, use_reentrant=False)[:-1]

    assert select_by_durations(monkeypatch, ModelRunner(DropoutTask()), {BFLOAT16: 1}) == BFLOAT16


def test_evaluation_backend_with_the_error_of_bfloat16_is_skipped(caplog):
    runner = create_runner(lambda losses: losses.bfloat16())
    with caplog.at_level("INFO", backend_selection.__name__):
        select_evaluation_backend(runner, runner.create_initial_weights(0), DATASET)
    assert runner.evaluation_backend == REFERENCE_BACKEND
    assert "cpu in float32: its relative error" in caplog.text


@pytest.mark.parametrize(("delta_norm", "expected"), [(1e-4, "float32"), (0.1, "bfloat16")])
def test_bfloat16_evaluates_only_deltas_above_its_rounding(monkeypatch, delta_norm, expected):
    runner = create_runner()
    times = itertools.accumulate(
        1 + (runner.evaluation_backend != BFLOAT16) for _ in itertools.count()
    )
    monkeypatch.setattr(backend_selection, "time", SimpleNamespace(perf_counter=times.__next__))
    weights = runner.create_initial_weights(0)
    select_evaluation_backend(runner, weights, DATASET, delta_norm=delta_norm)
    assert runner.evaluation_backend.precision == expected


def test_large_scales_do_not_exclude_bfloat16():
    model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.LayerNorm(8))
    torch.nn.init.constant_(model[0].weight, 0.1)
    torch.nn.init.constant_(model[1].weight, 1001.0)
    weights = read_weights(model, create_manifest(model))
    assert [is_bfloat16_sufficient(weights, norm) for norm in (1e-3, 1e-2)] == [False, True]
    model[0].requires_grad_(False)
    assert not is_bfloat16_sufficient(read_weights(model, create_manifest(model)), 1.0)


def test_large_model_practices_on_few_examples(monkeypatch):
    batch_sizes = set()
    runner = create_runner(lambda losses: (batch_sizes.add(len(losses)), losses)[1])
    monkeypatch.setattr(backend_selection, "_LARGE_MODEL_SIZE", 1)
    monkeypatch.setattr(backend_selection, "_LARGE_MODEL_EXAMPLE_COUNT", 3)
    assert select_by_durations(monkeypatch, runner, {BFLOAT16: 1}) == BFLOAT16
    assert batch_sizes == {3}


@pytest.mark.parametrize(
    ("value", "expected_message"),
    [("cuda", "device 'cuda' is not available"), ("gpu", "expected one of auto, cpu, cuda, mps")],
)
def test_unusable_device_is_refused(monkeypatch, value, expected_message):
    monkeypatch.setattr(torch.cuda, "is_available", lambda: False)
    monkeypatch.setenv("MIRELAY_DEVICE", value)
    with pytest.raises(TaskError, match=expected_message):
        list_devices()


class PhotoBatches:
    def load_batch(self, indices):
        images = np.random.default_rng(0).integers(256, size=(len(indices), 8, 8, 3), dtype="u1")
        return {"images": torch.from_numpy(images), "labels": torch.from_numpy(indices % 2)}

    def get_groups(self, indices):
        return indices % 2


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(
    ("name", "options"), [("masked-photos", {}), ("photo-classes", {"class_names": ["a", "b"]})]
)
def test_photo_models_equal_the_reference(device, name, options):
    runner = ModelRunner(load_task(name, options | {"preset": "micro", "image_size": 8}))
    parent, dataset, indices = runner.create_initial_weights(0), PhotoBatches(), np.arange(32)
    deltas, losses = [], []
    for backend in (REFERENCE_BACKEND, Backend(device), Backend(device, "bfloat16")):
        runner.training_backend = runner.evaluation_backend = backend
        with runner.start_session(
            parent,
            dataset,
            indices,
            seed=0,
            create_optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=1),
        ) as session:
            session.run_step()
            session.rebase(parent, parent, alpha=0.5)
            deltas.append(session.take_snapshot().parameters - parent.parameters)
        losses.append(runner.compute_losses(parent, dataset, indices))
    errors = [np.linalg.norm(delta - deltas[0]) / np.linalg.norm(deltas[0]) for delta in deltas]
    assert errors[1] < 1e-4 < errors[2] < 0.1
    np.testing.assert_allclose(losses[1], losses[0], rtol=1e-5)


def run_cpu_code(inputs):
    generator = torch.Generator().manual_seed(0)
    result = inputs * torch.rand(inputs.shape, generator=generator)
    result += torch.randn(inputs.shape, generator=generator, device=inputs.device)
    if not inputs.is_meta:
        result += torch.empty_like(inputs).uniform_(generator=generator)
        result[:, 0] = torch.bernoulli(inputs[:, 0] / 2, generator=generator)
    return torch.cat([result[torch.randperm(3, generator=generator)], torch.ones(1, 4)])


@pytest.mark.parametrize("device", ["meta", *DEVICES[1:]])
def test_cpu_tensors_and_generators_work_on_another_device(device):
    inputs = torch.ones(3, 4, device=device)
    with DeviceTransferMode(device):
        result = run_cpu_code(inputs)
    assert result.device.type == device
    if device != "meta":  # It has shapes, but no values.
        torch.testing.assert_close(result.cpu(), run_cpu_code(inputs.cpu()))


@pytest.mark.parametrize(("error", "expected_backend"), [(0.05, BFLOAT16), (0.2, Backend())])
def test_session_checks_bfloat16_on_its_own_weights(monkeypatch, error, expected_backend):
    class InexactTask(MaskedAutoencoderTask):
        def compute_losses(self, model, batch, generator):
            losses = super().compute_losses(model, batch, generator)
            return losses * (1 + error * torch.is_autocast_enabled("cpu"))

    runner = ModelRunner(InexactTask())
    runner.training_backend = BFLOAT16
    monkeypatch.setattr(trainer, "load_turn_settings", Mock(side_effect=InterruptedError))
    head = Mock(weights=runner.create_initial_weights(0))
    with pytest.raises(InterruptedError):
        trainer.Trainer.start_session(Mock(runner=runner, dataset=DATASET), head, Mock())
    assert runner.training_backend == expected_backend
