"""The photo index is a cache, so its damage must not end a turn."""

import sqlite3
from contextlib import closing

import numpy as np
import pytest

from mirelay.cli.indexing import index_with_progress
from mirelay.tasks.photos.cache import get_cache_path
from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.options import PhotoOptions
from mirelay.tasks.task import TaskError
from tests.tasks.photo_files import create_image, write_photos

OPTIONS = PhotoOptions(image_size=16)
PAGE_BYTES = 4096


def read_photos(index):
    return [index.read_pixels(item) for item in range(len(index.paths))]


def erase_page(path):
    content = bytearray(path.read_bytes())
    offset = content.index(b"JFIF") // PAGE_BYTES * PAGE_BYTES
    content[offset : offset + PAGE_BYTES] = bytes(PAGE_BYTES)
    path.write_bytes(content)


def erase_jpeg_header(path):
    content = bytearray(path.read_bytes())
    offset = content.index(b"JFIF") - 6
    content[offset : offset + 64] = bytes(64)
    path.write_bytes(content)


def delete_rows(path):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("DROP TRIGGER remove_signature")
        connection.execute("DELETE FROM thumbnails")


def create_damaged_index(directory, damage_file):
    """Return the pixels of the intact index."""
    expected = read_photos(update_index(write_photos(directory, range(30)), OPTIONS))
    damage_file(get_cache_path(directory, OPTIONS.image_size, ()))
    return expected


@pytest.mark.parametrize("damage_file", [erase_page, erase_jpeg_header, delete_rows])
def test_damaged_thumbnail_is_read_from_its_source(tmp_path, damage_file):
    expected = create_damaged_index(tmp_path, damage_file)
    np.testing.assert_array_equal(read_photos(update_index(tmp_path, OPTIONS)), expected)


def test_changed_source_does_not_replace_a_damaged_thumbnail(tmp_path):
    create_damaged_index(tmp_path, delete_rows)
    index = update_index(tmp_path, OPTIONS)
    create_image(99).save(tmp_path / index.paths[0].decode())
    with pytest.raises(TaskError, match="is damaged, and that file has changed"):
        index.read_pixels(0)


def test_start_rebuilds_an_index_with_a_damaged_page(tmp_path):
    create_damaged_index(tmp_path, erase_page)
    index_with_progress("masked-photos", {"image_size": OPTIONS.image_size}, tmp_path)
    index = update_index(tmp_path, OPTIONS)
    assert [b"JFIF" in index.cache.read_thumbnail(item) for item in index.photo_hashes] == [
        True
    ] * 30


@pytest.mark.parametrize(
    "assignment", ["stamp = CAST(x'ff' AS TEXT)", "photo_hash = NULL", "photo_hash = 7"]
)
def test_index_with_a_damaged_record_is_rebuilt(tmp_path, assignment):
    def damage_records(path):
        with closing(sqlite3.connect(path)) as connection, connection:
            connection.execute(f"UPDATE files SET {assignment}")

    expected = create_damaged_index(tmp_path, damage_records)
    np.testing.assert_array_equal(read_photos(update_index(tmp_path, OPTIONS)), expected)


@pytest.mark.parametrize(
    "script",
    [
        "UPDATE signatures SET signature = 7",
        "UPDATE signatures SET signature = substr(signature, 2)",
        "UPDATE contents SET content_hash = 7",
        "UPDATE files SET path = 7 WHERE path = (SELECT min(path) FROM files);"
        "PRAGMA user_version = 0",
        "DELETE FROM signatures; UPDATE thumbnails SET jpeg = x'00'",
        "DELETE FROM signatures; UPDATE thumbnails SET jpeg = 7",
    ],
)
def test_index_with_an_invalid_value_is_rebuilt(tmp_path, script):
    def damage_values(path):
        with closing(sqlite3.connect(path)) as connection:
            connection.executescript(script)

    expected = create_damaged_index(tmp_path, damage_values)
    np.testing.assert_array_equal(read_photos(update_index(tmp_path, OPTIONS)), expected)


@pytest.mark.parametrize(
    ("marker", "offset", "mask"),
    [
        (b"jpeg BLOB", 0, 1),
        (b"TABLE thumbnails", 0, 128),
        (b"SQLite format 3", 18, 4),  # The write version.
        (b"SQLite format 3", 47, 8),  # The schema format.
    ],
)
def test_index_with_a_damaged_schema_is_rebuilt(tmp_path, marker, offset, mask):
    def flip_bit(path):
        content = bytearray(path.read_bytes())
        content[content.index(marker) + offset] ^= mask
        path.write_bytes(content)

    create_damaged_index(tmp_path, flip_bit)
    assert len(read_photos(update_index(write_photos(tmp_path, [30]), OPTIONS))) == 31


@pytest.mark.parametrize("column", ["content_hashes", "photo_hashes", "signature", "thumbnail"])
def test_well_formed_damage_changes_no_result(tmp_path, column):
    """F964"""

    def read_results():
        index = update_index(tmp_path, OPTIONS)
        pixels = np.stack(read_photos(index)).tolist()
        return index.content_hashes, index.photo_hashes, index.cache.read_signatures(), pixels

    index = update_index(write_photos(tmp_path, range(4)), OPTIONS)
    first, second = index.photo_hashes[:2]
    statement, *values = {
        "content_hashes": ("contents SET content_hash = ? WHERE path = ?", first, index.paths[0]),
        "photo_hashes": ("files SET photo_hash = ? WHERE path = ?", second, index.paths[0]),
        "signature": ("signatures SET signature = ? WHERE photo_hash = ?", b"x" * 192, first),
        "thumbnail": (
            "thumbnails SET jpeg = ? WHERE photo_hash = ?",
            index.cache.read_thumbnail(second),
            first,
        ),
    }[column]
    expected, path = read_results(), get_cache_path(tmp_path, OPTIONS.image_size, ())
    with closing(sqlite3.connect(path)) as connection, connection:
        assert connection.execute(f"UPDATE {statement}", values).rowcount == 1
    assert read_results() == expected
