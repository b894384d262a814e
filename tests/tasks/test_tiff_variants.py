import contextlib
import sqlite3
import struct

import numpy as np
import pytest
from PIL import Image

from mirelay.tasks.photos.cache import get_cache_path
from mirelay.tasks.photos.decoding import create_thumbnail, decode_thumbnail
from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES

SIZE = 32
PIXELS = np.tile(np.linspace(0, 255, SIZE), (SIZE, 1)).round()


def write_gray_tiff(path, bit_count, is_white_zero):
    max_value = (1 << bit_count) - 1
    values = np.rint(PIXELS / 255 * max_value).astype("<u2")
    values = max_value - values if is_white_zero else values
    if bit_count == 12:
        first, second = values.reshape(-1, 2).T
        values = np.c_[first >> 4, (first & 15) << 4 | second >> 8, second & 255]
    content = values.astype("<u2" if bit_count == 16 else np.uint8).tobytes()
    tags = {256: SIZE, 257: SIZE, 258: bit_count, 259: 1, 262: int(not is_white_zero)}
    tags |= {273: 8, 277: 1, 278: SIZE, 279: len(content)}
    entries = b"".join(struct.pack("<HHIHH", tag, 3, 1, value, 0) for tag, value in tags.items())
    header = b"II*\0" + struct.pack("<I", 8 + len(content))
    path.write_bytes(header + content + struct.pack("<H", len(tags)) + entries + bytes(4))


def measure_error(pixels):
    return np.abs(pixels - PIXELS[..., None]).max()


@pytest.mark.parametrize(
    ("bit_count", "is_white_zero"), [(8, True), (12, False), (16, False), (16, True)]
)
def test_gray_tiff_keeps_its_brightness(tmp_path, bit_count, is_white_zero):
    write_gray_tiff(path := tmp_path / "gray.tif", bit_count, is_white_zero)
    assert measure_error(decode_thumbnail(create_thumbnail(path, SIZE))) < 4


def test_big_tiff_is_used(tmp_path):
    Image.fromarray(PIXELS.astype(np.uint8)).save(path := tmp_path / "big.tif", big_tiff=True)
    assert measure_error(decode_thumbnail(create_thumbnail(path, SIZE))) < 4


def test_index_of_an_earlier_decoder_decodes_its_tiff_files_again(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / ".cache"))
    write_gray_tiff(tmp_path / "misnamed.jpg", 12, False)
    options = PHOTO_OPTION_TYPES["masked-photos"](preset="micro")
    with monkeypatch.context() as patch:
        patch.setattr(
            "mirelay.tasks.photos.pixels._convert_wide_gray", lambda _: Image.new("L", (SIZE, SIZE))
        )
        assert measure_error(update_index(tmp_path, options).read_pixels(0)) > 200
    with contextlib.closing(sqlite3.connect(get_cache_path(tmp_path, SIZE, ()))) as connection:
        connection.execute("PRAGMA user_version = 1")
    assert measure_error(update_index(tmp_path, options).read_pixels(0)) < 4
