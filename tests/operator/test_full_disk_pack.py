"""A failed write of a dataset's pack is reported with its cause."""

import errno
import os
import tempfile
from unittest.mock import Mock

import pytest
import safetensors.numpy
from PIL import Image
from safetensors import SafetensorError

from mirelay.operator.secret_data.secret_check import stage_secret_file
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.registry import load_task
from mirelay.validator.secret_data import load_secret_data

MESSAGE = "No space left on device"
FULL_DISK_ERROR = SafetensorError(
    f"Error while serializing: I/O error: {MESSAGE} (os error {errno.ENOSPC})"
)


@pytest.fixture
def source(tmp_path, monkeypatch):
    (source := tmp_path / "secret").mkdir()
    (source / "essay.txt").write_text("a" * 64)
    monkeypatch.setattr(safetensors.numpy, "save_file", Mock(side_effect=FULL_DISK_ERROR))
    return source


@pytest.mark.parametrize("can_create_directory", [True, False])
def test_validator_names_the_full_disk(source, monkeypatch, can_create_directory):
    task = load_task("masked-photos", {})
    Image.effect_mandelbrot((256, 256), (-2, -1, 1, 1), 32).save(source / "photo.png")
    if not can_create_directory:
        monkeypatch.setattr(tempfile, "mkdtemp", Mock(side_effect=OSError(errno.ENOSPC, MESSAGE)))
    with pytest.raises(ConfigError, match=MESSAGE):
        load_secret_data(task, source, "0" * 64)


@pytest.mark.skipif(os.name != "posix", reason="The error has a POSIX errno.")
def test_operator_command_names_the_full_disk(source, tmp_path):
    with pytest.raises(OSError, match=MESSAGE) as raised:
        stage_secret_file(load_task("next-byte", {}), source, tmp_path)
    assert raised.value.filename == str(tmp_path / "secret_data")
