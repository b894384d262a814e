"""Files that change just before a turn, or while they are being loaded."""

import os

import pytest

from mirelay.contributor import data_stamps
from mirelay.tasks.data.example_ids import list_example_ids
from mirelay.tasks.task import TaskError
from mirelay.tasks.text import dataset as text_dataset
from tests.support.contributor.changes_during_loading import TASK_OPTIONS, write_file
from tests.support.contributor.changes_during_loading import create_worker as create_worker
from tests.support.contributor.changes_during_loading import custom_loader as custom_loader
from tests.support.known_bugs import expect_failure


def list_selected_ids(worker):
    return set(list_example_ids(worker.trainer.dataset)[worker.trainer.indices].tolist())


@pytest.mark.parametrize("task_name", TASK_OPTIONS)
async def test_turn_omits_removed_and_overwritten_content(create_worker, task_name):
    worker, paths = create_worker(task_name)
    await worker.load_trainer()
    first_ids = list_selected_ids(worker)
    paths[0].unlink()
    write_file(paths[1].parent, task_name, 1, content_seed=9)
    await worker.refresh_dataset(ignores_new_files=True)
    turn_ids, file_example_count = list_selected_ids(worker), len(first_ids) // 4
    assert len(turn_ids) == 3 * file_example_count
    assert len(turn_ids & first_ids) == 2 * file_example_count


async def test_text_file_that_is_removed_after_each_scan_is_skipped(create_worker, monkeypatch):
    worker, paths = create_worker("next-byte")
    scan_text_files = text_dataset.scan_text_files

    def scan_and_remove(*arguments, **options):
        scan = scan_text_files(*arguments, **options)
        paths.pop().unlink()
        return scan

    monkeypatch.setattr(text_dataset, "scan_text_files", scan_and_remove)
    await worker.load_trainer()
    assert len(paths) == len(set(worker.trainer.dataset.get_sources(worker.trainer.indices))) == 3


@pytest.mark.parametrize("is_custom_task", [False, True])
@pytest.mark.parametrize("save_time", ["before_turn", "during_load"])
async def test_file_that_a_reload_added_is_dropped_after_its_removal(
    create_worker, monkeypatch, save_time, is_custom_task
):
    if is_custom_task:
        monkeypatch.setattr(data_stamps, "_SCANNING_TASK_NAMES", ())
    worker, paths = create_worker("next-byte")
    await worker.load_trainer()
    task, directory = worker.trainer.runner.task, paths[0].parent
    load_dataset, example_count = task.load_dataset, len(worker.trainer.indices) * 3 // 4
    paths[0].unlink()
    new_paths = [write_file(directory, "next-byte", 9)] if save_time == "before_turn" else []

    def save_and_load(path):
        if not new_paths:
            new_paths.append(write_file(directory, "next-byte", 9))
        return load_dataset(path)

    monkeypatch.setattr(task, "load_dataset", save_and_load)
    await worker.refresh_dataset(ignores_new_files=True)
    assert len(worker.trainer.indices) > example_count
    new_paths[0].unlink()
    await worker.refresh_dataset(ignores_new_files=True)
    assert len(worker.trainer.indices) == example_count


async def test_turn_omits_a_file_that_existed_only_during_a_load(custom_loader):
    worker, custom_loader.names = custom_loader.worker, ["draft.txt"]
    await worker.load_trainer()
    await worker.refresh_dataset(ignores_new_files=True)
    assert len(worker.trainer.indices) == 4 * 128


async def test_file_that_existed_only_during_a_turns_load_is_dropped_afterwards(custom_loader):
    await (worker := custom_loader.worker).load_trainer()
    custom_loader.paths[0].unlink()
    custom_loader.names = ["draft.txt"]
    await worker.refresh_dataset(ignores_new_files=True)
    assert custom_loader.load_count == 2
    await worker.load_trainer()
    assert len(worker.trainer.indices) == 3 * 128


@pytest.mark.parametrize("is_custom_task", [False, True])
async def test_failed_load_is_repeated_without_the_removed_files(
    create_worker, monkeypatch, is_custom_task
):
    if is_custom_task:
        monkeypatch.setattr(data_stamps, "_SCANNING_TASK_NAMES", ())
    worker, paths = create_worker("next-byte")
    await worker.load_trainer()
    paths[0].unlink()

    def save_and_fail(path):
        paths.append(write_file(path, "next-byte", 9))
        raise TaskError("9.txt is incomplete")

    with monkeypatch.context() as patch:
        patch.setattr(worker.trainer.runner.task, "load_dataset", save_and_fail)
        with pytest.raises(TaskError, match="incomplete"):
            await worker.refresh_dataset(ignores_new_files=True)
    paths[-1].unlink()
    await worker.refresh_dataset(ignores_new_files=True)
    assert len(worker.trainer.indices) == 3 * 128


@pytest.mark.parametrize(
    "change",
    [
        "temporary lock",
        "permanent lock",
        pytest.param("log", marks=expect_failure("F981: the task may have read a changed file")),
    ],
)
async def test_lock_file_of_a_custom_loader_causes_no_reload(custom_loader, monkeypatch, change):
    def load_with_lock(path, sequence_length):
        (lock := path / "nested/lock").write_text(str(len(calls)) if change == "log" else "")
        calls.append(path)
        os.utime(lock, (0, len(calls)))  # The file system's clock may be coarse.
        if change == "temporary lock":
            lock.unlink()
        os.utime(lock.parent, (0, len(calls)))
        return text_dataset.load_text(path, sequence_length)

    calls, worker = [], custom_loader.worker
    monkeypatch.setattr("mirelay.tasks.text.task.load_text", load_with_lock)
    await worker.load_trainer()
    calls_before_turn = list(calls)
    await worker.refresh_dataset(ignores_new_files=True)
    assert calls == calls_before_turn
    custom_loader.paths[0].unlink()
    await worker.refresh_dataset(ignores_new_files=True)
    assert len(worker.trainer.indices) == 3 * 128
