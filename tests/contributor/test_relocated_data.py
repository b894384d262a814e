"""A selection depends on neither the target of a link (F1910) nor the working directory (F1911)."""

import shutil

import click
import pytest

from mirelay.contributor.selections import load_selection
from tests.contributor.selection_workspace import workspace as workspace
from tests.tasks.photo_files import write_photos


@pytest.fixture
def root(workspace):
    write_photos(workspace.root / "cat/All", [1, 2])
    write_photos(workspace.root / "cat/Kids", [3])
    write_photos(workspace.root / "dog/Kids", [4])
    return workspace.root


@pytest.mark.parametrize("is_replaced", [False, True])
def test_selection_applies_behind_a_link_to_the_new_disk(workspace, root, tmp_path, is_replaced):
    workspace.run_command(exclude=["Kids"], answer=True)
    root.symlink_to(target := root.rename(tmp_path / "disk"))
    if is_replaced:
        shutil.rmtree(target)
        write_photos(target / "cat/All", [1])
    write_photos(root / "cat/Kids", [5])
    write_photos(root / "cat/Unconfirmed", [6])
    for path in (root, target):
        assert {name.rpartition("/")[0] for name in workspace.list_labels(path)} == {"cat/All"}


def test_selection_applies_to_the_next_target_of_a_link(workspace, root, tmp_path):
    (link := tmp_path / "latest").symlink_to(root)
    workspace.run_command(exclude=["Kids"], answer=True, root=link)
    for seed, name in enumerate(("All", "Kids", "Unconfirmed"), 5):
        write_photos(tmp_path / "next/cat" / name, [seed])
    link.unlink()
    link.symlink_to(tmp_path / "next")
    assert workspace.list_labels(link) == {"cat/All/5.jpg": 0}


@pytest.mark.parametrize(
    ("directory", "text", "expected"),
    [
        ("data/cat", "Kids", b"Kids"),
        ("data/cat", "Kids/", b"Kids"),
        ("data/cat", "Kids/3.jpg", b"Kids/3.jpg"),
        ("data/cat", "./Kids", b"./cat/Kids"),
        ("data/cat", "../dog/Kids", b"./dog/Kids"),
        ("data/cat", "./dog", b"./dog"),
        (".", "data/cat/Kids", b"./cat/Kids"),
        (".", "Kids", b"Kids"),
    ],
)
def test_only_a_path_is_anchored(workspace, root, monkeypatch, directory, text, expected):
    (root.parent / "Kids").mkdir()
    monkeypatch.chdir(root.parent / directory)
    workspace.run_command(exclude=[text])
    assert load_selection(workspace.state, root).exclude_patterns == {expected}


def test_ambiguous_path_is_refused(workspace, root, monkeypatch):
    write_photos(root / "Kids", [5])
    monkeypatch.chdir(root / "cat")
    with pytest.raises(click.UsageError, match=r"can mean .*cat/Kids or .*data/Kids"):
        workspace.run_command(exclude=["./Kids"])
