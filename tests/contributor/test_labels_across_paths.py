"""The latest label of a photo applies under every path of DATA (F2061)."""

from unittest.mock import Mock

import pytest

from mirelay.contributor import decision_contents
from mirelay.contributor.review.session import Decision, ReviewSession
from tests.contributor.selection_workspace import TASK, pack_ids, try_upload
from tests.contributor.selection_workspace import workspace as workspace
from tests.support.contributor.review import list_keys
from tests.tasks.photo_files import write_photos


async def label_photo(workspace, review_directory):
    """Label `inbox/2.jpg` as a cat, and return the function that changes that label."""
    write_photos(workspace.root / "cat", [1])
    write_photos(workspace.root / "inbox", [2])
    session = ReviewSession(workspace.state, TASK, workspace.root / review_directory)
    await session.load_items()
    (key,) = list_keys(session, "unlabelled").values()

    def set_label(class_name):
        session.apply_decision(Decision(labels={key: class_name}))

    set_label("cat")
    await session.load_items()
    return set_label


def get_label(workspace, data_directory):
    labels = workspace.list_labels(workspace.root / data_directory)
    return labels.get("2.jpg" if data_directory else "inbox/2.jpg")


async def test_label_follows_a_photo_that_is_retagged_and_renamed(workspace):
    """F2143"""
    (await label_photo(workspace, ""))("dog")
    content = (path := workspace.root / "inbox/2.jpg").read_bytes()
    scan_ns = path.stat().st_ctime_ns
    path = path.rename(workspace.root / "cat/holiday.jpg")
    while path.stat().st_size == len(content) or path.stat().st_ctime_ns == scan_ns:
        path.write_bytes(content[:2] + b"\xff\xfe\x00\x09Holiday" + content[2:])  # A comment.
    assert workspace.list_labels() == {"cat/1.jpg": 0, "cat/holiday.jpg": 1}


async def test_label_follows_a_retagged_photo_whose_directory_is_moved_in(workspace, tmp_path):
    """F2199"""
    (await label_photo(workspace, ""))("dog")
    (outside := tmp_path / "outside").mkdir()
    content = (path := workspace.root / "inbox/2.jpg").read_bytes()
    (outside / "holiday.jpg").write_bytes(content[:2] + b"\xff\xfe\x00\x09Holiday" + content[2:])
    path.unlink()
    (workspace.root / "cat/1.jpg").touch()
    workspace.list_labels()
    outside.rename(workspace.root / "cat/album")
    assert workspace.list_labels() == {"cat/1.jpg": 0, "cat/album/holiday.jpg": 1}


async def test_renamed_directory_is_not_read_for_labels(workspace, monkeypatch):
    (await label_photo(workspace, ""))("dog")
    (path := workspace.root / "cat/album").mkdir()
    (path / "notes.txt").write_text("A size that no labelled photo has.")
    workspace.list_labels()
    path.rename(workspace.root / "cat/holiday")
    monkeypatch.setattr(decision_contents, "read_photo_id", read_photo_id := Mock())
    workspace.list_labels()
    read_photo_id.assert_not_called()


@pytest.mark.parametrize(("class_name", "expected"), [("", None), ("dog", 1)])
@pytest.mark.parametrize(("review_directory", "data_directory"), [("inbox", ""), ("", "inbox")])
async def test_changed_label_applies_under_another_path(
    workspace, review_directory, data_directory, class_name, expected
):
    set_label = await label_photo(workspace, review_directory)
    assert get_label(workspace, data_directory) == 0
    set_label(class_name)
    assert get_label(workspace, data_directory) == expected
    assert get_label(workspace, review_directory) == expected


@pytest.mark.parametrize(("class_name", "expected"), [("", None), ("dog", 1)])
async def test_label_changes_during_the_scan_of_the_parent(
    workspace, class_name, expected, monkeypatch
):
    set_label = await label_photo(workspace, "inbox")
    locate_labels = decision_contents._locate_labels

    def locate_and_change_labels(*arguments):
        monkeypatch.setattr(decision_contents, "_locate_labels", locate_labels)
        labels = locate_labels(*arguments)
        set_label(class_name)
        return labels

    monkeypatch.setattr(decision_contents, "_locate_labels", locate_and_change_labels)
    assert get_label(workspace, "") == expected


async def test_removed_label_prevents_the_upload_of_a_turn_on_the_parent(workspace):
    set_label = await label_photo(workspace, "inbox")
    worker, ids = await workspace.start_turn(), pack_ids(workspace.root / "inbox/2.jpg")
    assert await try_upload(worker, ids)
    set_label("")
    assert not await try_upload(worker, ids)
