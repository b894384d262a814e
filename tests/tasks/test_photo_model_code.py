"""The generated module rebuilds a photo model without importing Mirelay."""

import runpy
import sys

import pytest
import safetensors.torch
import torch

from mirelay.tasks.photos.model_code import generate_model_code
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.snapshot import save_weights

OPTIONS = {"preset": "micro", "image_size": 16, "patch_size": 8}
CLASS_NAMES = ("caf\xe9", "a'\"\n{b}\\")


@pytest.mark.parametrize("task_name", ["masked-photos", "photo-classes"])
def test_generated_model_has_the_losses_of_the_task(tmp_path, monkeypatch, task_name):
    options = OPTIONS | ({"class_names": CLASS_NAMES} if task_name == "photo-classes" else {})
    task = load_task(task_name, options)
    save_weights(ModelRunner(task).create_initial_weights(0), tmp_path / "model.safetensors")
    (tmp_path / "photo_model.py").write_text(generate_model_code(task_name, options))
    with monkeypatch.context() as patch:
        for name in [name for name in sys.modules if name.split(".")[0] == "mirelay"]:
            patch.setitem(sys.modules, name, None)  # Importing it raises ModuleNotFoundError.
        module = runpy.run_path(str(tmp_path / "photo_model.py"))

    pixels = torch.randint(256, (2, 16, 16, 3), generator=torch.Generator().manual_seed(0))
    batch, losses = {"images": pixels.byte(), "labels": torch.arange(2)}, []
    for model in (task.create_model(), module["create_model"]()):
        model.load_state_dict(safetensors.torch.load_file(tmp_path / "model.safetensors"))
        losses.append(task.compute_losses(model, batch, torch.Generator().manual_seed(1)))
    torch.testing.assert_close(*losses)
    assert module["CLASS_NAMES"] == options.get("class_names", ())


def test_other_tasks_are_refused():
    with pytest.raises(TaskError, match="task is 'synthetic-images'"):
        generate_model_code("synthetic-images", {})
