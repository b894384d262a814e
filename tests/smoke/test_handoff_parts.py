"""The benchmarks of the slot and of the gate run on a tiny, random DINOv2."""

import pytest
import torch
from click.testing import CliRunner

from benchmarks import gate, slot
from mirelay.tasks.pretrained.sources import ModelSource
from tests.tasks.backbone_models import import_library
from tests.tasks.photo_files import write_photos


@pytest.fixture
def arguments(tmp_path, monkeypatch):
    transformers, directory = import_library("transformers"), tmp_path / "model"
    torch.manual_seed(0)
    config = transformers.Dinov2Config(
        hidden_size=32, num_hidden_layers=3, num_attention_heads=2, image_size=slot.IMAGE_SIZE
    )
    transformers.Dinov2Model(config).save_pretrained(directory)
    transformers.BitImageProcessor().save_pretrained(directory)
    monkeypatch.setattr(slot, "download_model", lambda name: ModelSource(directory, name))
    for index in range(2):
        write_photos(tmp_path / "photos" / f"class-{index}", range(64 * index, 64 * index + 64))
    return ["tiny/dinov2", str(tmp_path / "photos"), str(tmp_path / "cache")]


def run_benchmark(module, *arguments):
    return CliRunner().invoke(module.run_benchmark, arguments, catch_exceptions=False).output


def test_slot_is_timed_for_each_optimizer(arguments):
    output = run_benchmark(slot, *arguments, "--repeat-count=1")
    assert output.count("examples in the slot") == 2 and "roofline" in output


def test_gate_is_timed_with_and_without_a_second_pass(arguments):
    output = run_benchmark(gate, *arguments, "--gate-count=2")
    assert output.count("Accepted at") == output.count("slope and forward passes") == 2
