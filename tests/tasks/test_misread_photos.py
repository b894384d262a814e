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


def write_gray_photo(directory, bit_count, suffix="png"):
    pixels = np.asarray(create_image(bit_count).convert("L"), np.uint16) << (bit_count - 8)
    Image.fromarray(pixels).save(directory / f"{bit_count}.{suffix}")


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
    with pytest.raises(TaskError, match="10-bit or 12-bit values"):
        index_with_progress("masked-photos", {"image_size": 32}, tmp_path)


@pytest.mark.parametrize("suffix", ["png", "tiff"])
def test_photo_with_12_bit_values_is_listed_or_refused(tmp_path, suffix):
    write_gray_photo(tmp_path, 12, suffix)
    write_gray_photo(tmp_path, 16, suffix)
    create_image(1).point(lambda value: value // 16).save(tmp_path / "night.png")
    index = update_index(tmp_path, OPTIONS, is_contributed=True)
    assert index.skipped_paths == [(f"12.{suffix}".encode(), SkipReason.BLACK)]
    with pytest.raises(TaskError, match=f"such as 12.{suffix}, .*12-bit values"):
        index_with_progress("masked-photos", {"image_size": 32}, tmp_path)


@pytest.mark.parametrize("pixel_format", ["jpeg", "timm"])
@pytest.mark.parametrize("is_contributed", [False, True])
def test_full_index_has_every_class(tmp_path, monkeypatch, is_contributed, pixel_format):
    monkeypatch.setattr(PhotoClassOptions, "get_pixel_format", lambda _: pixel_format)
    monkeypatch.setattr(index_module, "_FILES_PER_COMMIT", 4)
    monkeypatch.setattr(index_module, "MAX_CACHE_BYTES", 60_000)
    write_photos(tmp_path / "cat", range(60))
    write_photos(tmp_path / "dog", range(60, 120))
    options = PhotoClassOptions(image_size=16, class_names=("cat", "dog"))
    index = update_index(tmp_path, options, is_contributed=is_contributed)
    assert SkipReason.CACHE_FULL in {item.reason for item in index.skipped_paths}
    assert Counter(index.labels)[1] == Counter(index.labels)[0] > 0
    assert index.cache.get_size_bytes() < 80_000  # The limit, and one commit.
    cat_paths = sorted(path for path in index.paths if path.startswith(b"cat"))
    assert cat_paths != sorted(b"cat/%d.jpg" % seed for seed in range(60))[: len(cat_paths)]
