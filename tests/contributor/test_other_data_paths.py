"""The record of another DATA directory applies only to the same files (F1970, F1976, F1977)."""

import base64
import json
import shutil

import pytest

from mirelay.contributor.selections import get_record_key
from mirelay.contributor.turn_examples import TurnExampleCheck
from tests.contributor.selection_workspace import pack_ids, try_upload
from tests.contributor.selection_workspace import workspace as workspace
from tests.support.contributor.review import create_specification
from tests.tasks.photo_files import write_photos


@pytest.mark.parametrize("is_removed", [False, True])
async def test_upload_follows_a_removed_or_restored_earlier_data(
    workspace, tmp_path, monkeypatch, is_removed
):
    def load_limited_examples(check, ids, trainer):
        load_calls.append(ids)
        assert len(load_calls) < 5, "The check reloads DATA without end."
        return load_examples(check, ids, trainer)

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


def confirm_as_release(workspace, root, *directories):
    names = [base64.b64encode(name).decode() for name in directories]
    content = {"selection": {"confirmed_directories": names}, "format_version": 1}
    path = workspace.state.path / f"selection-{get_record_key(root)}.json"
    path.write_text(json.dumps(content))


@pytest.mark.parametrize(
    ("is_indexed", "has_direct_files"),
    [
        (True, True),
        (True, False),
        (False, False),
        pytest.param(
            False,
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="F1976: without thumbnails, a record of 0.4.0 looks like that of a rename",
            ),
        ),
    ],
)
def test_confirmation_of_version_0_4_0_spares_unrelated_data(
    workspace, tmp_path, is_indexed, has_direct_files
):
    write_photos((camera := tmp_path / "camera") / "cat", [1])
    if is_indexed:
        workspace.list_labels(camera)
    confirm_as_release(workspace, camera, b"cat")
    write_photos(workspace.root / "cat/2020", [2])
    if has_direct_files:
        write_photos(workspace.root / "cat", [3])
    assert "cat/2020/2.jpg" in workspace.list_labels()


def test_confirmation_of_version_0_4_0_applies_to_a_copy(workspace, tmp_path):
    write_photos((camera := tmp_path / "camera") / "cat", [1])
    write_photos(camera / "cat/Unconfirmed", [2])
    workspace.list_labels(camera)
    confirm_as_release(workspace, camera, b"cat")
    shutil.copytree(camera, workspace.root)
    assert set(workspace.list_labels()) == {"cat/1.jpg"}


@pytest.mark.parametrize("options", [{"answer": True}, {"include": ["All"]}])
@pytest.mark.parametrize("keeps_inode", [True, False])
def test_renamed_and_replaced_directory_keeps_its_consent(
    workspace, tmp_path, options, keeps_inode
):
    write_photos(workspace.root / "cat/All", [1, 2, 3])
    workspace.run_command(**options)
    move_directory = shutil.move if keeps_inode else shutil.copytree
    move_directory(workspace.root, new_root := tmp_path / "new")
    shutil.rmtree(workspace.root, ignore_errors=True)
    shutil.rmtree(new_root / "cat/All")
    write_photos(new_root / "cat/All", [4])
    write_photos(new_root / "cat/Kids", [5])
    for _ in range(2):
        assert set(workspace.list_labels(new_root)) == {"cat/All/4.jpg"}


def test_lost_directory_with_another_layout_restricts_nothing(workspace, tmp_path):
    write_photos((old_root := tmp_path / "old") / "cat/All", [1])
    workspace.run_command(answer=True, include=["All"], root=old_root)
    shutil.rmtree(old_root / "cat")
    write_photos(old_root.rename(workspace.root) / "cat/Other", [2])  # As if the inode were reused.
    assert set(workspace.list_labels()) == {"cat/Other/2.jpg"}


async def test_lost_directory_with_the_same_layout_excludes_at_any_depth(workspace, tmp_path):
    write_photos(workspace.root / "cat/All", [1, 2])
    write_photos(workspace.root / "cat/Kids", [3])
    await workspace.exclude_album(b"cat/Kids")
    shutil.rmtree(workspace.root)
    for seed, name in enumerate(["cat/All", "cat/Kids", "cat/Old/cat/Kids"], 4):
        write_photos(tmp_path / "new" / name, [seed])
    assert set(workspace.list_labels(tmp_path / "new")) == {"cat/All/4.jpg"}


def test_flat_directory_on_another_disk_keeps_its_confirmation(workspace, tmp_path):
    write_photos(workspace.root, [1])
    workspace.run_command(answer=True, task=(task := create_specification("masked-photos", {})))
    write_photos((new_root := tmp_path / "disk" / workspace.root.name), [2])
    write_photos(new_root / "Kids", [3])
    shutil.rmtree(workspace.root)
    assert set(workspace.list_labels(new_root, task, {})) == {"2.jpg"}


def test_exclusion_overrides_an_earlier_reset_of_another_path(workspace, tmp_path):
    write_photos(workspace.root / "cat/All", [1])
    write_photos(workspace.root / "cat/Kids", [2])
    workspace.run_command(exclude=["Kids"], root=workspace.root / "cat")
    workspace.run_command(is_reset=True)
    assert len(workspace.list_labels()) == 2
    workspace.run_command(exclude=["Kids"], root=workspace.root / "cat")
    assert set(workspace.list_labels()) == {"cat/All/1.jpg"}
