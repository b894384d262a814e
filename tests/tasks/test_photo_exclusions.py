import json

import pytest

from mirelay.cli.indexing import index_with_progress
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.task import TaskError
from tests.support.tasks.photo_exclusions import create_files, scan_paths
from tests.tasks.photo_files import write_photos

EXCLUDED_DIRECTORIES = {
    "Takeout/Google Photos/Trash": SkipReason.DELETED,
    "Takeout/Google Fotos/PAPIERKORB": SkipReason.DELETED,
    "Zuletzt gelo\u0308scht": SkipReason.DELETED,
    "$Recycle.Bin": SkipReason.DELETED,
    "#recycle": SkipReason.DELETED,
    ".Trash-1000": SkipReason.DELETED,
    "Locked Folder": SkipReason.HIDDEN,
    ".private": SkipReason.HIDDEN,
    "Photos Library.photoslibrary": SkipReason.LIBRARY,
    "@Recently-Snapshot": SkipReason.VERSION_HISTORY,
    "FileHistory": SkipReason.VERSION_HISTORY,
    "2020/@eaDir": SkipReason.PROGRAM_DATA,
    "Catalog Previews.lrdata": SkipReason.PROGRAM_DATA,
    "Android/data": SkipReason.PROGRAM_DATA,
}


@pytest.mark.parametrize(("name", "reason"), EXCLUDED_DIRECTORIES.items())
def test_directory_and_links_into_it_are_skipped(tmp_path, name, reason):
    create_files(tmp_path, "root/a.jpg", f"root/{name}/b/c.jpg", f"outside/{name}/c.jpg")
    (tmp_path / "root/inner.jpg").symlink_to(f"{name}/b/c.jpg")
    (tmp_path / "root/outer.jpg").symlink_to(f"../outside/{name}/c.jpg")
    expected_reasons = dict.fromkeys([name, "inner.jpg", "outer.jpg"], reason)
    assert scan_paths(tmp_path / "root") == ({"a.jpg"}, expected_reasons)


def test_similar_names_are_used(tmp_path):
    names = {"Trash pickup/a.jpg", "Cabin/a.jpg", "Hidden Lake/a.jpg", "data/a.jpg", "trash"}
    create_files(tmp_path, *names)
    assert scan_paths(tmp_path) == (names, {})


def test_marker_files_and_android_trash_are_recognized(tmp_path):
    create_files(tmp_path, "a/.nomedia", "a/1.jpg", "b/CACHEDIR.TAG", "b/1.jpg", ".trashed-1-a.jpg")
    paths, reasons = scan_paths(tmp_path)
    assert paths == set()
    assert reasons == {
        "a": SkipReason.HIDDEN,
        "b": SkipReason.PROGRAM_DATA,
        ".trashed-1-a.jpg": SkipReason.DELETED,
    }


@pytest.mark.parametrize(
    ("flag", "reason"), [("trashed", SkipReason.DELETED), ("inLockedFolder", SkipReason.HIDDEN)]
)
@pytest.mark.parametrize(
    ("sidecar_name", "title", "photo_name"),
    [
        ("a.jpg.json", "a.jpg", "a.jpg"),
        ("a.jpg.supplemental-metadata.json", "a.jpg", "a-bearbeitet.jpg"),
        ("kept.jpg.supplemental-metadata(1).json", "kept.jpg", "kept(1).jpg"),
        ("a_b.jpg.suppl.json", "a'b.jpg", "a_b.jpg"),
        ("a" * 46 + ".json", "a" * 60 + ".jpg", "a" * 47 + ".jpg"),
    ],
)
def test_sidecar_excludes_only_its_photo(tmp_path, flag, reason, sidecar_name, title, photo_name):
    create_files(tmp_path, photo_name, "kept.jpg", "empty.json")
    (tmp_path / sidecar_name).write_text(json.dumps({"title": title, flag: True}), "utf-8-sig")
    (tmp_path / "kept.jpg.json").write_text(json.dumps({"title": "kept.jpg", flag: False}))
    (tmp_path / "link.jpg").symlink_to(photo_name)
    assert scan_paths(tmp_path) == ({"kept.jpg"}, {photo_name: reason, "link.jpg": reason})


def test_class_directory_may_have_any_name(tmp_path):
    create_files(tmp_path, "trash/a.jpg", "Bin/a.jpg", "glass/Trash/a.jpg")
    expected_scan = {"trash/a.jpg", "Bin/a.jpg"}, {"glass/Trash": SkipReason.DELETED}
    assert scan_paths(tmp_path, ("trash", "bin", "glass")) == expected_scan
    (tmp_path / "split/trash").mkdir(parents=True)
    (tmp_path / "split/trash/a.jpg").symlink_to(tmp_path / "trash/a.jpg")
    assert scan_paths(tmp_path / "split", ("trash", "glass")) == ({"trash/a.jpg"}, {})


def test_link_into_a_content_store_is_followed(tmp_path):
    create_files(tmp_path, ".git/annex/objects/a.jpg")
    (tmp_path / "a.jpg").symlink_to(".git/annex/objects/a.jpg")
    assert scan_paths(tmp_path) == ({"a.jpg"}, {".git": SkipReason.HIDDEN})


def test_explicit_directory_is_used_unless_it_is_in_a_library(tmp_path):
    create_files(tmp_path, "Bin/a.jpg", "Bin/@eaDir/a.jpg", "A.photoslibrary/originals/a.jpg")
    assert scan_paths(tmp_path / "Bin") == ({"a.jpg"}, {"@eaDir": SkipReason.PROGRAM_DATA})
    (tmp_path / "link").symlink_to("A.photoslibrary/originals")
    for name in ("A.photoslibrary", "A.photoslibrary/originals", "link"):
        with pytest.raises(TaskError, match=r"A\.photoslibrary is a program's library.*Export"):
            scan_paths(tmp_path / name)


def test_exclusions_are_printed(tmp_path, capsys):
    write_photos(write_photos(tmp_path, [0]) / "Trash", [1])
    index_with_progress("masked-photos", {}, tmp_path)
    expected_text = f"1 usable photos.\nSkipped 1 ({SkipReason.DELETED}):\n  Trash\n"
    assert expected_text in capsys.readouterr().err


@pytest.mark.parametrize(
    ("name", "title", "sidecar_name"),
    [
        ("a (7)-edited.jpg", "a (7).jpg", "a (7).jpg.supplemental-metadata.json"),
        ("a(1)-bearbeitet.jpg", "a.jpg", "a.jpg.supplemental-metadata(1).json"),
        ("a (7)-edited(1).jpg", "a (7).jpg", "a (7).jpg.supplemental-metadata(1).json"),
    ],
)
def test_edited_copy_of_a_numbered_photo_shares_its_sidecar(tmp_path, name, title, sidecar_name):
    create_files(tmp_path, name, "a (8)-edited.jpg", "a-edited.jpg")
    (tmp_path / sidecar_name).write_text(json.dumps({"title": title, "trashed": True}))
    assert scan_paths(tmp_path)[1] == {name: SkipReason.DELETED}
