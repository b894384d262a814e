"""Files that the user hid with the file manager are not contributed."""

import os
import stat
from pathlib import Path
from types import SimpleNamespace

import pytest

from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.scanning import scan_directory
from mirelay.tasks.text.files import scan_text_files
from tests.support.tasks.photo_exclusions import create_files, scan_paths

ATTRIBUTES = {
    "macOS": {"st_flags": stat.UF_HIDDEN},
    "Windows": {"st_file_attributes": stat.FILE_ATTRIBUTE_HIDDEN | stat.FILE_ATTRIBUTE_ARCHIVE},
}


@pytest.fixture(params=[*ATTRIBUTES, "Linux"])
def hide_path(request, monkeypatch):
    """Linux has neither attribute, so `lstat` reports them as the other systems do."""
    hidden_paths, read_status = set(), Path.lstat

    def read_status_with_attribute(path):
        status = read_status(path)
        if path not in hidden_paths:
            return status
        return SimpleNamespace(st_mode=status.st_mode, **ATTRIBUTES[request.param])

    def append_to_hidden_list(path):
        with path.with_name(".hidden").open("ab") as file:
            file.write(os.fsencode(path.name) + b"\r\n")

    monkeypatch.setattr(Path, "lstat", read_status_with_attribute)
    return append_to_hidden_list if request.param == "Linux" else hidden_paths.add


def test_hidden_paths_and_links_to_them_are_skipped(tmp_path, hide_path):
    create_files(tmp_path, "root/a.jpg", "root/b ü.jpg", "root/album/c.jpg", "other/album/d.jpg")
    (tmp_path / "root/file-link.jpg").symlink_to("b ü.jpg")
    (tmp_path / "root/album-link.jpg").symlink_to("../other/album/d.jpg")
    for name in ("root/b ü.jpg", "root/album", "other/album"):
        hide_path(tmp_path / name)
    paths, reasons = scan_paths(tmp_path / "root")
    assert paths == {"a.jpg"}
    for name in ("b ü.jpg", "album", "file-link.jpg", "album-link.jpg"):
        assert reasons[name] is SkipReason.HIDDEN


def test_hidden_text_and_class_directories_are_skipped(tmp_path, hide_path):
    create_files(tmp_path, "cat/a.txt", "dog/b.txt")
    hide_path(tmp_path / "dog")
    for scan in (
        scan_text_files(tmp_path),
        scan_directory(tmp_path, ["cat", "dog"], is_contributed=True),
    ):
        assert [file.path for file in scan.files] == [b"cat/a.txt"]


def test_selected_directory_and_mount_point_may_be_hidden(tmp_path, hide_path, monkeypatch):
    """Windows sets the attribute on the root of each drive."""
    create_files(tmp_path, "root/a.jpg", "drive/b.jpg", "root/.hidden/c.jpg")
    (tmp_path / "root/b.jpg").symlink_to("../drive/b.jpg")
    monkeypatch.setattr(os.path, "ismount", lambda path: path == tmp_path / "drive")
    hide_path(tmp_path / "root")
    hide_path(tmp_path / "drive")
    assert scan_paths(tmp_path / "root")[0] == {"a.jpg", "b.jpg"}
