"""A network's options cannot make a process exceed the available memory."""

from unittest.mock import Mock

import psutil
import pytest
import torch

from mirelay.tasks.models import memory_guard
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from tests.support.tasks.backbones import import_options
from tests.tasks.backbone_models import save_model


def set_free_memory(monkeypatch, size_bytes):
    def measure_available_bytes():
        return (psutil.Process().memory_info().rss + size_bytes) / memory_guard._MAX_MEMORY_SHARE

    monkeypatch.setattr(memory_guard, "measure_available_memory_bytes", measure_available_bytes)


def test_large_backbone_is_refused_for_its_size(tmp_path, monkeypatch):
    options = import_options(save_model(tmp_path / "model", "transformers", "vit"))
    set_free_memory(monkeypatch, 200e6)
    ModelRunner(load_task("photo-classes", options))
    options["backbone"]["config"]["intermediate_size"] = 1 << 20  # 280 MB of weights.
    shapes_hash = options["backbone"]["shapes_hash"]
    monkeypatch.setattr("mirelay.tasks.pretrained.task._hash_tensor_shapes", lambda _: shapes_hash)
    with pytest.raises(TaskError, match="Memory: the network's model needs more"):
        ModelRunner(load_task("photo-classes", options))


def test_model_needs_memory_for_the_copies_of_a_turn(monkeypatch):
    set_free_memory(monkeypatch, 200e6)
    with pytest.raises(TaskError, match="Memory"):
        ModelRunner(load_task("next-byte", {"width": 1024, "depth": 2}))  # 100 MB of weights.


def test_forward_pass_is_stopped(monkeypatch):
    model = load_task("next-byte", {}).create_model()
    monkeypatch.setattr(memory_guard, "measure_available_memory_bytes", lambda: 1)
    with pytest.raises(TaskError, match="Memory"), memory_guard.limit_model_memory():
        model(torch.zeros(1, 64))
    model(torch.zeros(1, 64))


def test_sparse_expanded_and_shared_tensors_count_with_their_storage(monkeypatch):
    set_free_memory(monkeypatch, 200e6)
    model, shape, shared = torch.nn.Module(), (1 << 20, 1 << 20), torch.empty(1 << 20)
    with memory_guard.limit_model_memory():
        model.register_buffer("sparse", torch.empty(shape, layout=torch.sparse_coo))
        model.register_buffer("expanded", torch.zeros(()).expand(shape))
        for index in range(100):
            model.register_buffer(f"shared_{index}", shared)
        with pytest.raises(TaskError, match="Memory"):
            model.register_buffer("dense", torch.empty(1 << 26))


def test_unsaved_buffer_and_discarded_layer_need_no_copies(monkeypatch):
    def create_model():
        model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4096, 4096))
        model.register_buffer("table", torch.empty(1 << 24), persistent=False)
        del model[1]
        return model

    set_free_memory(monkeypatch, 200e6)
    assert ModelRunner(Mock(create_model=create_model)).manifest.parameter_count == 20
