import os
import shutil
import stat
from pathlib import Path

import pillow_heif
import pytest
from PIL import Image

from mirelay.cli.indexing import index_with_progress
from mirelay.tasks.photos import index as index_module
from mirelay.tasks.photos.cache import get_cache_path
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.options import PhotoClassOptions, PhotoOptions
from mirelay.tasks.task import TaskError
from tests.tasks.photo_files import create_image, write_photos

OPTIONS = PhotoOptions(image_size=16)


def count_decoded_files(directory):
    """Return the updated index, and the number of files that the update decoded."""
    counts = [0]
    index = update_index(directory, OPTIONS, lambda count, _: counts.append(count))
    return index, counts[-1]


def test_unusable_paths_are_listed_with_their_reasons(tmp_path):
    root = write_photos(tmp_path / "my photos", [0])
    write_photos(root / "a b" / "\u00e9t\u00e9\n2", [1])
    write_photos(root / ".thumbnails", [2])
    create_image(3).save(root / "._0.jpg")
    (root / "link.jpg").symlink_to(write_photos(tmp_path / "outside", [4]) / "4.jpg")
    (root / "parent").symlink_to(tmp_path)
    (root / "loop").symlink_to("loop")
    (root / "dangling.jpg").symlink_to("absent")
    os.mkfifo(root / "pipe.jpg")
    (root / "empty.jpg").touch()
    (root / "0.xmp").write_text("<x:xmpmeta/>")
    (root / "truncated.jpg").write_bytes((root / "0.jpg").read_bytes()[:-50])
    shutil.copy(root / "0.jpg", root / "copy.jpg")
    Image.new("RGB", (8, 8)).save(root / "icon.png")
    index = update_index(root, OPTIONS)
    assert len(index.photo_hashes) == 3
    assert dict(index.skipped_paths) == {
        b".thumbnails": SkipReason.PROGRAM_DATA,
        b"._0.jpg": SkipReason.HIDDEN,
        b"parent": SkipReason.DIRECTORY_LINK,
        b"loop": SkipReason.UNREADABLE,
        b"dangling.jpg": SkipReason.UNREADABLE,
        b"pipe.jpg": SkipReason.NOT_A_PHOTO,
        b"empty.jpg": SkipReason.EMPTY,
        b"0.xmp": SkipReason.NOT_A_PHOTO,
        b"truncated.jpg": SkipReason.DAMAGED,
        b"copy.jpg": SkipReason.DUPLICATE,
        b"icon.png": SkipReason.TOO_SMALL,
    }


@pytest.mark.skipif(os.uname().sysname == "Darwin", reason="APFS requires UTF-8 names")
def test_undecodable_names_are_indexed_and_printed_escaped(tmp_path, capsys):
    root = write_photos(tmp_path / os.fsdecode(b"caf\xe9"), [0])
    pillow_heif.from_pillow(create_image(1)).save(tmp_path / "photo.heic")
    (tmp_path / "photo.heic").rename(root / os.fsdecode(b"\xff.heic"))
    (root / os.fsdecode(b"\x1b[2J\xfe.jpg")).touch()
    index_with_progress("masked-photos", {}, root)
    output = capsys.readouterr().err
    assert "has 2 usable photos.\nSkipped 1 (empty):\n  '\\x1b[2J\\udcfe.jpg'" in output


def test_long_list_of_skipped_paths_is_in_a_file(tmp_path, capsys):
    write_photos(tmp_path, [0])
    for number in range(7):
        (tmp_path / f"{number}.png").touch()
    index_with_progress("masked-photos", {}, tmp_path)
    *_, summary, reference = capsys.readouterr().err.splitlines()
    assert summary == "  and 2 more"
    report = Path(reference.partition(" listed in ")[2]).read_text()
    assert report.splitlines() == [f"{number}.png: empty" for number in range(7)]


def test_update_decodes_only_new_and_changed_files(tmp_path):
    first, count = count_decoded_files(write_photos(tmp_path, range(5)))
    assert (count, count_decoded_files(tmp_path)[1]) == (5, 0)
    write_photos(tmp_path, [5])
    (tmp_path / "0.jpg").unlink()
    (tmp_path / "1.jpg").rename(tmp_path / "renamed.jpg")
    create_image(6).save(tmp_path / "2.jpg")
    second, count = count_decoded_files(tmp_path)
    assert (count, len(second.photo_hashes)) == (3, 5)
    assert len(set(first.photo_hashes) & set(second.photo_hashes)) == 3
    # An index that is in use keeps the photos that a later update removed.
    assert all(first.read_pixels(number).shape == (16, 16, 3) for number in range(5))


def test_interrupted_update_resumes(tmp_path, monkeypatch):
    monkeypatch.setattr(index_module, "_FILES_PER_COMMIT", 4)

    def interrupt_update(count, _):
        if count == 10:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        update_index(write_photos(tmp_path, range(12)), OPTIONS, interrupt_update)
    index, count = count_decoded_files(tmp_path)
    assert (len(index.photo_hashes), count) == (12, 4)


def test_cache_is_private_and_forgets_deleted_photos(tmp_path):
    index = update_index(write_photos(tmp_path, range(2)), OPTIONS)
    thumbnails = [index.cache.read_thumbnail(photo_hash) for photo_hash in index.photo_hashes]
    cache_path = get_cache_path(tmp_path, 16, ())
    assert sorted(path.name for path in tmp_path.iterdir()) == ["0.jpg", "1.jpg"]
    assert stat.S_IMODE(cache_path.parent.stat().st_mode) == 0o700
    paths = cache_path.parent.glob(f"{cache_path.name}*")
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}
    del index
    (tmp_path / "0.jpg").unlink()
    update_index(tmp_path, OPTIONS)
    assert sum(thumbnail in cache_path.read_bytes() for thumbnail in thumbnails) == 1


def test_cache_size_is_limited(tmp_path, monkeypatch):
    monkeypatch.setattr(index_module, "_FILES_PER_COMMIT", 4)
    monkeypatch.setattr(index_module, "MAX_CACHE_BYTES", 40_000)
    index = update_index(write_photos(tmp_path, range(100)), OPTIONS)
    assert {skipped.reason for skipped in index.skipped_paths} == {SkipReason.CACHE_FULL}
    assert len(index.photo_hashes) + len(index.skipped_paths) == 100
    assert index.cache.get_size_bytes() < 60_000


def test_corrupt_cache_is_rebuilt_and_unused_cache_is_removed(tmp_path):
    update_index(write_photos(tmp_path, range(3)), OPTIONS)
    cache_path = get_cache_path(tmp_path, 16, ())
    cache_path.write_bytes(b"damaged" * 1000)
    assert count_decoded_files(tmp_path)[1] == 3
    os.utime(cache_path, (0, 0))
    assert count_decoded_files(tmp_path)[1] == 0
    os.utime(cache_path, (0, 0))
    update_index(tmp_path, PhotoOptions(image_size=32))
    assert not cache_path.exists()


def test_classes_are_top_level_directories(tmp_path):
    write_photos(tmp_path / "Cats " / "2019", [0, 1, 9])
    write_photos(tmp_path / "cafe\u0301", [2, 9])
    write_photos(tmp_path / "private", [3])
    write_photos(tmp_path, [4])
    options = PhotoClassOptions(class_names=("dogs", "cats", "caf\u00e9"))
    index = update_index(tmp_path, options)
    assert sorted(index.labels) == [1, 1, 2]
    assert dict(index.skipped_paths) == {
        b"private": SkipReason.UNKNOWN_CLASS,
        b"4.jpg": SkipReason.UNKNOWN_CLASS,
        b"Cats /2019/9.jpg": SkipReason.AMBIGUOUS_CLASS,
        "cafe\u0301/9.jpg".encode(): SkipReason.AMBIGUOUS_CLASS,
    }
    with pytest.raises(TaskError, match="no usable photos in subdirectories named dogs, cats"):
        update_index(tmp_path / "private", options)
