"""A network's options cannot make a process exceed the available memory."""

import psutil
import pytest
import torch

from mirelay.tasks import memory_guard
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import TaskError
from tests.tasks.backbone_models import save_model
from tests.tasks.test_backbones import import_options


def set_free_memory(monkeypatch, size_bytes):
    def measure_available_bytes():
        return (psutil.Process().memory_info().rss + size_bytes) / memory_guard._MAX_MEMORY_SHARE

    monkeypatch.setattr(memory_guard, "measure_available_memory_bytes", measure_available_bytes)


def test_large_backbone_is_refused_for_its_size_and_not_for_its_shapes(tmp_path, monkeypatch):
    options = import_options(save_model(tmp_path / "model", "transformers", "vit"))
    set_free_memory(monkeypatch, 200e6)
    ModelRunner(load_task("photo-classes", options))
    options["backbone"]["config"]["intermediate_size"] = 1 << 20  # 280 MB of weights.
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
