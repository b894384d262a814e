"""No photo turns black unnoticed, and a full index has every class (F1844)."""

from collections import Counter

import numpy as np
import pytest
from PIL import Image

from mirelay.cli.indexing import index_with_progress
from mirelay.tasks.photos import index as index_module
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.options import PhotoClassOptions, PhotoOptions
from mirelay.tasks.task import TaskError
from tests.tasks.photo_files import create_image, write_photos

OPTIONS = PhotoOptions(image_size=32)


def write_gray_photo(directory, bit_count):
    pixels = np.asarray(create_image(bit_count).convert("L"), np.uint16) << (bit_count - 8)
    Image.fromarray(pixels).save(directory / f"{bit_count}.png")


def test_contributors_black_photo_is_skipped_and_listed(tmp_path):
    for bit_count in (10, 16):
        write_gray_photo(tmp_path, bit_count)
    (star := Image.new("L", (32, 32))).putpixel((9, 9), 60)
    star.save(tmp_path / "star.png")
    index = update_index(tmp_path, OPTIONS, is_contributed=True)
    assert index.skipped_paths == [(b"10.png", SkipReason.BLACK)]
    assert b"10.png" in update_index(tmp_path, OPTIONS).paths  # A ledger may commit to that.


def test_operators_black_photos_are_refused(tmp_path):
    write_gray_photo(tmp_path, 10)
    with pytest.raises(TaskError, match="10-bit values"):
        index_with_progress("masked-photos", {"image_size": 32}, tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F1844: 16 levels remain")
def test_photo_with_12_bit_values_keeps_its_contrast(tmp_path):
    write_gray_photo(tmp_path, 12)
    assert update_index(tmp_path, OPTIONS).read_pixels(0).max() > 32


def test_full_index_has_every_class(tmp_path, monkeypatch):
    monkeypatch.setattr(index_module, "_FILES_PER_COMMIT", 4)
    monkeypatch.setattr(index_module, "MAX_CACHE_BYTES", 60_000)
    write_photos(tmp_path / "cat", range(60))
    write_photos(tmp_path / "dog", range(60, 120))
    options = PhotoClassOptions(image_size=16, class_names=("cat", "dog"))
    index = update_index(tmp_path, options, is_contributed=True)
    assert SkipReason.CACHE_FULL in {item.reason for item in index.skipped_paths}
    assert Counter(index.labels)[1] == Counter(index.labels)[0] > 0
