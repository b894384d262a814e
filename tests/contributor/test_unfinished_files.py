"""Files that are renamed, linked or only partly written when the client loads them."""

from types import SimpleNamespace

import pytest
from msgspec import UNSET

from mirelay.contributor import data_stamps
from mirelay.tasks.task import TaskError
from tests.contributor import test_changes_during_loading

create_worker = test_changes_during_loading.create_worker

CUSTOM_TASK = SimpleNamespace(name="regression", processor=UNSET)
CHARACTER = "é".encode()


def test_removal_below_a_directory_link_changes_the_stamps(tmp_path):
    for name in ("data", "disk"):
        (tmp_path / name).mkdir()
    (tmp_path / "data/archive").symlink_to(tmp_path / "disk")
    for name in ("first", "second"):  # Two cycles would give a naive walk 2**40 paths.
        (tmp_path / "disk" / name).symlink_to(tmp_path / "data")
    (path := tmp_path / "disk/private.csv").write_text("1")
    stamps = data_stamps.read_data_stamps(CUSTOM_TASK, tmp_path / "data")
    assert stamps == data_stamps.read_data_stamps(CUSTOM_TASK, tmp_path / "data")
    path.unlink()
    assert not stamps <= data_stamps.read_data_stamps(CUSTOM_TASK, tmp_path / "data")


@pytest.mark.parametrize("link_name", ["a", "z"])
@pytest.mark.parametrize("is_redirected", [False, True])
def test_change_of_a_second_path_to_a_directory_changes_the_stamps(
    tmp_path, link_name, is_redirected
):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "rows.csv").write_text(name)
    (link := tmp_path / link_name).symlink_to("old")
    stamps = data_stamps.read_data_stamps(CUSTOM_TASK, tmp_path)
    link.unlink()
    if is_redirected:
        link.symlink_to("new")
    assert not stamps <= data_stamps.read_data_stamps(CUSTOM_TASK, tmp_path)


async def test_custom_task_with_a_photo_dataset_does_not_reload_unchanged_files(
    create_worker, monkeypatch
):
    monkeypatch.setattr(data_stamps, "_SCANNING_TASK_NAMES", ())
    worker, _ = create_worker("masked-photos")
    await worker.load_trainer()
    dataset = worker.trainer.dataset
    await worker.refresh_dataset(ignores_new_files=True)
    assert worker.trainer.dataset is dataset


async def test_partly_written_file_is_an_error_until_it_is_complete(create_worker):
    worker, paths = create_worker("next-byte")
    await worker.load_trainer()
    paths[0].write_bytes(CHARACTER[:1])
    with pytest.raises(TaskError, match="as UTF-8 text"):
        await worker.load_trainer()
    test_changes_during_loading.write_file(paths[0].parent, "next-byte", 0)
    await worker.load_trainer()
    assert len(worker.trainer.indices) == 4 * 128
