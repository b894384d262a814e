"""The record of another DATA directory does not block the current one (F1970)."""

import shutil

import pytest

from mirelay.contributor.turn_examples import TurnExampleCheck
from tests.contributor.selection_workspace import pack_ids, try_upload
from tests.contributor.selection_workspace import workspace as workspace
from tests.tasks.photo_files import write_photos


@pytest.mark.parametrize("is_removed", [False, True])
async def test_upload_follows_a_removed_or_restored_earlier_data(
    workspace, tmp_path, monkeypatch, is_removed
):
    def load_limited_examples(check, ids):
        load_calls.append(ids)
        assert len(load_calls) < 5, "The check reloads DATA without end."
        return load_examples(check, ids)

    load_calls, load_examples = [], TurnExampleCheck._load_examples
    monkeypatch.setattr(TurnExampleCheck, "_load_examples", load_limited_examples)
    write_photos((old_root := tmp_path / "old") / "dog/Old", [1])
    write_photos(workspace.root / "cat/All", [2, 3])
    workspace.run_command(answer=True, root=old_root)
    if not is_removed:
        old_root.rename(tmp_path / "unplugged")
    worker, ids = await workspace.start_turn(), pack_ids(workspace.root / "cat/All/2.jpg")
    assert await try_upload(worker, ids)
    if is_removed:
        shutil.rmtree(old_root)
    else:
        (tmp_path / "unplugged").rename(old_root)
    assert await try_upload(worker, ids)
    next_ids = pack_ids(workspace.root / "cat/All/3.jpg")
    assert await try_upload(await workspace.start_turn(worker), next_ids)


async def test_upload_follows_the_new_target_of_a_link(workspace, tmp_path):
    write_photos(tmp_path / "old/dog/Old", [1])
    write_photos(workspace.root / "cat/Kids", [2, 3])
    (link := tmp_path / "latest").symlink_to(tmp_path / "old")
    workspace.run_command(answer=True, root=link)
    worker, ids = await workspace.start_turn(), pack_ids(workspace.root / "cat/Kids/2.jpg")
    assert await try_upload(worker, ids)
    link.unlink()
    link.symlink_to(workspace.root)  # Its confirmations now apply, and they lack `cat/Kids`.
    assert not await try_upload(worker, ids)
