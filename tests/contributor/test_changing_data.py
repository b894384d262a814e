"""A turn trains only on the files that exist when it starts."""

import itertools
import json
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec import UNSET

from mirelay.cli.sessions import Session
from mirelay.contributor import data_stamps
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.requirements import Limits
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.trainer import Trainer
from mirelay.contributor.work import WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.protocol.records import Version
from mirelay.tasks.data.example_ids import list_example_ids
from tests.contributor.network import BALANCE, EXAMPLES_PER_TURN, write_dataset
from tests.contributor.scripted import ScriptedContributor
from tests.tasks.photo_files import create_image, write_photos


@pytest.fixture
def create_worker(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr("mirelay.contributor.work.MIN_EXAMPLE_COUNT", 1)
    monkeypatch.setattr("mirelay.contributor.trainer.Trainer.warm_up", lambda *_: None)
    client = AsyncMock()
    options_json = json.dumps({"preset": "micro", "class_names": ["cat", "dog", "trash"]})
    task = SimpleNamespace(name="photo-classes", options_json=options_json, processor=UNSET)
    client.get_genesis.return_value = SimpleNamespace(task=task, frozen_blobs=UNSET)
    client.get_steering.return_value.metric = None
    device = SimpleNamespace(directory=StateDirectory(tmp_path))
    return lambda root: Worker(client, device, WorkOptions(data_path=root))


async def test_copies_are_released_with_the_turn_that_used_their_originals(tmp_path, create_worker):
    for name, size in {"originals": (400, 300), "copies": (200, 150)}.items():
        (tmp_path / name / "cat").mkdir(parents=True)
        for seed in range(3):
            create_image(seed, (400, 300)).resize(size).save(tmp_path / name / f"cat/{seed}.jpg")

    async def count_unused_photos(worker):
        await worker.load_trainer()
        return len(worker.trainer.indices)

    worker = create_worker(tmp_path / "originals")
    assert await count_unused_photos(worker) == 3
    used_ids = list_example_ids(worker.trainer.dataset)[:2]
    worker.used_examples.add_submission(1, "hash", used_ids.tobytes())
    worker = create_worker(tmp_path / "copies")
    assert await count_unused_photos(worker) == 1
    worker.client.get_versions.side_effect = [[Version(0, None, "other hash")], []]
    await worker.used_examples.update_from_lineage(worker.client)
    assert await count_unused_photos(worker) == 3
    assert await count_unused_photos(create_worker(tmp_path / "originals")) == 3


async def test_each_call_follows_the_photo_directory(tmp_path, create_worker):
    worker = create_worker(root := tmp_path / "photos")
    write_photos(root / "cat/kept", [0, 1])
    write_photos(root / "cat/moved", [2, 3, 4])

    async def list_labels():
        await worker.load_trainer()
        return sorted(worker.trainer.dataset.labels[worker.trainer.indices])

    assert await list_labels() == [0] * 5
    (root / "cat/moved").rename(root / "Trash")
    assert await list_labels() == [0, 0]
    (root / "cat").rename(root / "dog")
    assert await list_labels() == [1, 1]
    write_photos(root / "cat", [5])
    assert await list_labels() == [0, 1, 1]


@pytest.mark.slow
async def test_file_replaced_just_before_the_turn_is_not_trained_on(network):
    options, removed_ids = network.create_options(), []

    class ReplacingContributor(ScriptedContributor):
        async def start_session(self, turn):
            removed_ids.extend(list_example_ids(self.trainer.dataset))
            write_dataset(options.data_path, 99, EXAMPLES_PER_TURN)
            return await super().start_session(turn)

    state = await network.create_account()
    await network.contribute(state, options, ReplacingContributor)
    used_ids = UsedExamples(state).ids
    assert len(used_ids) > 0 and not np.isin(used_ids, removed_ids).any()


@pytest.mark.slow
async def test_file_that_changes_before_every_scan_costs_a_turn_one_load(network, monkeypatch):
    read_data_stamps, load_dataset = Trainer.read_data_stamps, Trainer.load_dataset
    scan_counter, calls = itertools.count(), []

    def touch_and_scan(trainer):
        os.utime(trainer._data_path, (0, next(scan_counter)))
        return read_data_stamps(trainer)

    def record_load(*arguments):
        calls.append("load")
        load_dataset(*arguments)

    class RecordingContributor(ScriptedContributor):
        async def start_session(self, turn):
            calls.append("turn")
            return await super().start_session(turn)

    monkeypatch.setattr(Trainer, "read_data_stamps", touch_and_scan)
    monkeypatch.setattr(Trainer, "load_dataset", record_load)
    (turn,) = await network.contribute(await network.create_account(), None, RecordingContributor)
    assert (calls, turn.version) == (["load", "turn", "load"], 1)


def test_only_text_files_of_a_text_task_have_stamps(tmp_path):
    task = SimpleNamespace(name="next-byte", options_json="{}")
    (tmp_path / "essay.TXT").write_text("An essay.")
    stamps = data_stamps.read_data_stamps(task, tmp_path)
    (tmp_path / "sync.log").write_text("A line.")
    assert len(stamps) == 1 and data_stamps.read_data_stamps(task, tmp_path) == stamps


async def test_data_removed_during_the_download_withdraws_at_no_cost(network):
    state, options = await network.create_account(), network.create_options()

    class RemovingContributor(ScriptedContributor):
        async def obtain_version(self, version):
            options.data_path.unlink()
            await super().obtain_version(version)

    with pytest.raises((ValueError, OSError), match=options.data_path.name):
        await network.contribute(state, options, RemovingContributor)
    assert (await network.wait_for_turn(1)).settlement.reason_code == "withdrawn"
    assert (await network.get_account(state)).balance == BALANCE


async def test_added_photos_wait_for_the_next_call(tmp_path, create_worker):
    worker = create_worker(root := tmp_path / "photos")
    write_photos(root / "cat", [1])
    await worker.load_trainer()
    write_photos(root / "dog", [2, 3])
    await worker.refresh_dataset(ignores_new_files=True)
    assert len(worker.trainer.indices) == 1
    await worker.load_trainer()
    assert len(worker.trainer.indices) == 3


async def test_relative_data_path_does_not_follow_its_directory(network, tmp_path, monkeypatch):
    (directory := tmp_path / "diary").mkdir()
    monkeypatch.chdir(directory)
    with (await network.create_account()).lock_device() as device:
        options = await Session(device, Path(), None, Limits())._create_options(network.client)
    directory.rename(tmp_path / "Trash")
    assert not options.data_path.exists()
