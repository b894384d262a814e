"""Intact pixels are used, whatever the file's metadata or brand."""

import contextlib
import sqlite3

import pytest
from PIL import PngImagePlugin

from mirelay.tasks.photos import index
from mirelay.tasks.photos.cache import get_cache_path
from mirelay.tasks.photos.decoding import SkipReason, create_thumbnail
from mirelay.tasks.photos.format1_selection import load_format1_photos
from mirelay.tasks.photos.options import PhotoOptions
from tests.support.tasks.photo_metadata import VARIANTS, save_png_with_text
from tests.tasks.photo_files import create_image

SIZE = 32
OPTIONS = PhotoOptions(preset="micro")


@pytest.mark.parametrize("name", VARIANTS)
def test_variant_has_the_thumbnail_of_the_plain_file(tmp_path, name):
    image_format, save_variant = VARIANTS[name]
    create_image(0).save(plain_path := tmp_path / "plain", image_format)
    save_variant(create_image(0), path := tmp_path / "variant")
    assert isinstance(expected := create_thumbnail(plain_path, SIZE), bytes)
    assert create_thumbnail(path, SIZE) == expected
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    assert create_thumbnail(path, SIZE) is SkipReason.DAMAGED


@pytest.mark.parametrize("name", VARIANTS)
def test_secret_directory_of_format_1_still_omits_the_variant(tmp_path, name):
    create_image(0).save(tmp_path / "plain.png")
    VARIANTS[name][1](create_image(1), tmp_path / "variant")
    assert len(load_format1_photos(tmp_path, OPTIONS)) == 1


def test_index_of_an_earlier_decoder_decodes_its_damaged_files_again(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / ".cache"))
    create_image(0).save(tmp_path / "plain.png")
    save_png_with_text(create_image(1), tmp_path / "variant.png")
    with monkeypatch.context() as patch:
        patch.setattr(PngImagePlugin, "MAX_TEXT_CHUNK", 1 << 20)
        assert len(index.update_index(tmp_path, OPTIONS).paths) == 1
    with contextlib.closing(sqlite3.connect(get_cache_path(tmp_path, SIZE, ()))) as connection:
        connection.execute("PRAGMA user_version = 2")
    assert len(index.update_index(tmp_path, OPTIONS).paths) == 2
