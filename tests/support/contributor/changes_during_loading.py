import json
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec import UNSET

from mirelay.contributor import data_stamps
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.trainer import Trainer
from mirelay.contributor.work import WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.tasks.text import dataset as text_dataset
from tests.tasks.photo_files import create_image

TASK_OPTIONS = {"next-byte": {"depth": 1, "width": 64}, "masked-photos": {"preset": "micro"}}


def write_file(directory, task_name, seed, content_seed=None):
    content_seed = seed if content_seed is None else content_seed
    if task_name == "next-byte":
        path = directory / f"{seed}.txt"
        path.write_text(np.random.default_rng(content_seed).bytes(4096).hex())
    else:
        create_image(content_seed).save(path := directory / f"{seed}.png")
    return path


@pytest.fixture
def create_worker(tmp_path, monkeypatch):
    """The worker's `DATA` has four files."""
    monkeypatch.setattr("mirelay.contributor.trainer.get_min_example_count", lambda task: 1)
    monkeypatch.setattr(Trainer, "warm_up", lambda *_: None)

    def create_worker(task_name):
        client, options_json = AsyncMock(), json.dumps(TASK_OPTIONS[task_name])
        client.get_genesis.return_value.task = SimpleNamespace(
            name=task_name, options_json=options_json, processor=UNSET
        )
        client.get_genesis.return_value.frozen_blobs = UNSET
        client.get_steering.return_value.metric = None
        (directory := tmp_path / "data").mkdir()
        paths = [write_file(directory, task_name, seed) for seed in range(4)]
        device = SimpleNamespace(directory=StateDirectory(tmp_path))
        return Worker(client, device, WorkOptions(data_path=directory)), paths

    return create_worker


@pytest.fixture
def custom_loader(create_worker, monkeypatch):
    """A task without stamps of examples. `names` has one temporary file for each further load."""
    monkeypatch.setattr(data_stamps, "TEXT_TASK_NAME", "other")
    monkeypatch.setattr(data_stamps, "_SCANNING_TASK_NAMES", (), raising=False)
    worker, paths = create_worker("next-byte")
    loader = SimpleNamespace(worker=worker, paths=paths, names=[], load_count=0)
    (directory := paths[0].parent / "nested").mkdir()

    def load_with_temporary_file(path, sequence_length):
        loader.load_count += 1
        temporary_paths = [directory / loader.names.pop(0)] if loader.names else []
        for item in temporary_paths:
            item.write_text(np.random.default_rng(9 + loader.load_count).bytes(4096).hex())
        dataset = text_dataset.load_text(path, sequence_length)
        dataset.file_stamps = None
        for item in temporary_paths:
            item.unlink()
            os.utime(directory, (0, loader.load_count))  # The file system's clock may be coarse.
        return dataset

    monkeypatch.setattr("mirelay.tasks.text.task.load_text", load_with_temporary_file)
    return loader
