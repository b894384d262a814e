"""Files that are renamed, linked or only partly written when the client loads them."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec import UNSET

from mirelay.contributor import data_stamps
from mirelay.tasks.task import TaskError
from tests.contributor.scripted import ScriptedContributor
from tests.support.contributor import changes_during_loading as shared_changes_during_loading

create_worker = shared_changes_during_loading.create_worker

CUSTOM_TASK = SimpleNamespace(name="regression", processor=UNSET)
CHARACTER = "é".encode()
TIMEOUT_S = 60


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


async def start_failing_load(worker, caplog):
    """Return the task of `load_trainer`, once it waits for the files."""
    worker.data_retry_timeout_s = TIMEOUT_S
    task = asyncio.create_task(worker.load_trainer())
    async with asyncio.timeout(TIMEOUT_S):
        while "may still be" not in caplog.text:
            assert not task.done(), task.exception()
            await asyncio.sleep(0.01)
    return task


@pytest.mark.parametrize("has_trainer", [False, True])
@pytest.mark.parametrize("defect", ["partial_character", "too_few_examples", "missing_directory"])
async def test_load_waits_for_unfinished_files(
    create_worker, monkeypatch, caplog, has_trainer, defect
):
    monkeypatch.setattr("mirelay.contributor.trainer.get_min_example_count", lambda _: 4 * 128)
    worker, paths = create_worker("next-byte")
    directory, content = paths[0].parent, paths[0].read_bytes()
    if has_trainer:
        await worker.load_trainer()
    if defect == "missing_directory":
        directory.rename(directory.with_name("other"))
    else:
        paths[0].write_bytes(content + CHARACTER[:1] if defect == "partial_character" else b"")
    task = await start_failing_load(worker, caplog)
    if defect == "missing_directory":
        directory.with_name("other").rename(directory)
    else:
        paths[0].write_bytes(content + CHARACTER)
    await task
    assert len(worker.trainer.indices) == 4 * 128


async def test_invalid_file_that_no_longer_changes_is_an_error(create_worker):
    worker, paths = create_worker("next-byte")
    await worker.load_trainer()
    worker.data_retry_timeout_s = 1
    paths[0].write_bytes(CHARACTER[:1])
    with pytest.raises(TaskError, match="as UTF-8 text"):
        await worker.load_trainer()


@pytest.mark.slow
async def test_contributor_takes_its_turn_after_a_partly_written_dataset(network, caplog):
    state, options = await network.create_account(), network.create_options()
    content = options.data_path.read_bytes()
    options.data_path.write_bytes(content[:5])

    class DownloadingContributor(ScriptedContributor):
        data_retry_timeout_s = TIMEOUT_S

        async def send_poll(self):
            if "may still be" in caplog.text and options.data_path.read_bytes() != content:
                options.data_path.write_bytes(content)
            return await super().send_poll()

    receipts = await network.contribute(state, options, DownloadingContributor)
    assert "may still be" in caplog.text
    assert receipts[0].version == 1
