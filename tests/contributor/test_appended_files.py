"""A growing log below a link in `DATA` must neither prevent turns nor hide a removal."""

import fcntl
import subprocess
import sys

import pytest

from mirelay.tasks.text import dataset as text_dataset
from tests.support.contributor import changes_during_loading as shared_changes_during_loading

create_worker = shared_changes_during_loading.create_worker
custom_loader = shared_changes_during_loading.custom_loader

LINE = b"A line.\n"


@pytest.fixture
def linked_path(custom_loader, tmp_path):
    """A file below a link to a directory, which the loader does not read."""
    (tmp_path / "project").mkdir()
    (tmp_path / "data/project").symlink_to(tmp_path / "project")
    (path := tmp_path / "data/project/server.log").write_bytes(LINE)
    return path


def append_bytes(path, content=LINE):
    with path.open("ab") as file:
        file.write(content)


def is_file_locked(path):
    program = "import os, sys; os.lockf(os.open(sys.argv[1], os.O_WRONLY), os.F_TLOCK, 0)"
    result = subprocess.run([sys.executable, "-c", program, path], capture_output=True)
    return b"BlockingIOError" in result.stderr


@pytest.mark.parametrize("change", ["removal", "truncation", "longer_content", "binary_record"])
async def test_change_of_a_growing_file_reloads_in_a_turn(custom_loader, linked_path, change):
    await (worker := custom_loader.worker).load_trainer()
    append_bytes(linked_path)
    await worker.refresh_dataset()
    load_count = custom_loader.load_count
    if change == "removal":
        linked_path.unlink()
    elif change == "binary_record":  # A database's write-ahead log appends its deletions.
        append_bytes(linked_path, bytes(8))
    else:
        linked_path.write_bytes(LINE if change == "truncation" else LINE.upper() + 2 * LINE)
    await worker.refresh_dataset(ignores_new_files=True)
    assert custom_loader.load_count == load_count + 1


async def test_appended_examples_below_a_link_are_loaded(custom_loader, linked_path, monkeypatch):
    def load_linked_text(path, sequence_length):
        return text_dataset.load_text(text_path.parent.resolve(), sequence_length)

    text_path = linked_path.rename(linked_path.with_suffix(".txt"))
    text_path.write_bytes(custom_loader.paths[0].read_bytes())
    monkeypatch.setattr("mirelay.tasks.text.task.load_text", load_linked_text)
    await (worker := custom_loader.worker).load_trainer()
    for path in custom_loader.paths[1:]:
        example_count = len(worker.trainer.indices)
        append_bytes(text_path, path.read_bytes())
        await worker.refresh_dataset()
        assert len(worker.trainer.indices) > example_count


async def test_appended_text_reloads_in_a_turn(custom_loader, linked_path):
    """An appended line can record a deletion, as in an exclusion list."""
    await (worker := custom_loader.worker).load_trainer()
    append_bytes(linked_path)
    await worker.refresh_dataset(ignores_new_files=True)
    assert custom_loader.load_count == 2


async def test_scan_keeps_the_posix_locks_of_the_task(custom_loader, linked_path):
    """Closing any descriptor of a file releases all POSIX locks of the process on that file."""
    with linked_path.open("ab") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        await custom_loader.worker.load_trainer()
        assert is_file_locked(linked_path)
