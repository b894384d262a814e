"""Pretrained models whose `__init__` derives a tensor from a parameter (F1763)."""

import weakref

import pytest
import torch

from mirelay.tasks.photos.backbones.task import BackboneTask
from mirelay.tasks.pretrained.export import export_model
from mirelay.weights.snapshot import save_weights
from tests.support.tasks.backbones import compute_task_logits, load_inputs
from tests.tasks.backbone_models import (
    CLASS_NAMES,
    compute_library_logits,
    import_library,
    load_model,
    save_model,
)


def check_import_and_export(directory, library, architecture):
    source = save_model(directory / "model", library, architecture, len(CLASS_NAMES))
    runner, weights, dataset = load_inputs(source)
    actual = compute_task_logits(runner, weights, dataset)
    save_weights(weights, directory / "weights")
    export_model(runner.task, directory / "weights", directory / "export", directory / "export")
    for path in (source, directory / "export"):
        model, transform, _ = load_model(path, library)
        torch.testing.assert_close(actual, compute_library_logits(model, transform, dataset))


def test_timm_swin_has_the_outputs_of_the_original(tmp_path):
    check_import_and_export(tmp_path, "timm", "swin")


@pytest.mark.parametrize("kind", ["buffer", "attribute", "value", "reference"])
def test_tensor_on_the_device_of_a_parameter_has_values(tmp_path, monkeypatch, kind):
    """The ViT imitates timm's Swin, which the `dev` extra lacks."""
    module_type = import_library("transformers").models.vit.modeling_vit.ViTMLP
    initialize, forward = module_type.__init__, module_type.forward
    is_building = False

    def initialize_with_mask(module, *arguments):
        initialize(module, *arguments)
        mask = torch.ones((), device=module.fc1.weight.device if is_building else "cpu")
        if kind == "reference":  # As in nn.LSTM.
            module.reference, module.mask = weakref.ref(module.fc1.weight), 1
        elif kind == "buffer" and is_building:
            module.register_buffer("mask", mask, persistent=False)
        else:
            module.mask = mask.item() if kind == "value" else mask

    def create_masked_model(task):
        nonlocal is_building
        is_building = True  # `from_pretrained` itself builds on the meta device.
        try:
            return create_model(task)
        finally:
            is_building = False

    create_model = BackboneTask.create_base_model
    monkeypatch.setattr(BackboneTask, "create_base_model", create_masked_model)
    monkeypatch.setattr(module_type, "__init__", initialize_with_mask)
    monkeypatch.setattr(
        module_type, "forward", lambda module, inputs: forward(module, inputs) * module.mask
    )
    check_import_and_export(tmp_path, "transformers", "vit")
