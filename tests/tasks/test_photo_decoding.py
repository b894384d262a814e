import io
import struct
import sys
import zlib

import numpy as np
import pillow_heif
import pytest
from PIL import ExifTags, Image, ImageOps

from mirelay.tasks.photos import decoding
from mirelay.tasks.photos.decoding import SkipReason, create_thumbnail, decode_thumbnail
from tests.tasks.photo_files import create_image

SIZE = 32
FORMATS = ["JPEG", "PNG", "WEBP", "HEIF", "AVIF", "TIFF"]
ALL_FORMATS = [*FORMATS, "BMP", "GIF"]  # These two have no orientation.

pillow_heif.register_heif_opener()


@pytest.fixture
def path(tmp_path):
    return tmp_path / "misnamed.txt"


def assert_thumbnail_shows(path, image):
    expected = np.asarray(ImageOps.fit(image.convert("RGB"), (SIZE, SIZE)), dtype=float)
    assert np.abs(decode_thumbnail(create_thumbnail(path, SIZE)) - expected).mean() < 5


def save_image(image, path, image_format, **options):
    image.save(path, image_format, **options, **({} if image_format == "TIFF" else {"quality": 95}))


def write_png_header(path, side):
    """Declare `side` by `side` pixels without storing them."""
    content = bytearray(path.read_bytes())
    content[16:24] = struct.pack(">II", side, side)
    content[29:33] = struct.pack(">I", zlib.crc32(content[12:29]))
    path.write_bytes(content)


@pytest.mark.parametrize("image_format", FORMATS)
@pytest.mark.parametrize("orientation", range(1, 9))
def test_every_format_is_recognized_by_content_and_made_upright(path, image_format, orientation):
    image = create_image(0, (96, 64))
    image.getexif()[ExifTags.Base.Orientation] = orientation
    save_image(image, path, image_format, exif=image.getexif().tobytes())
    assert_thumbnail_shows(path, ImageOps.exif_transpose(image))


@pytest.mark.parametrize(
    ("mode", "image_format"),
    [
        ("L", "JPEG"),
        ("CMYK", "JPEG"),
        ("P", "PNG"),
        ("LA", "PNG"),
        ("1", "PNG"),
        ("L", "HEIF"),
        ("RGB", "BMP"),
        ("P", "GIF"),
        ("CMYK", "TIFF"),
    ],
)
def test_color_modes_become_rgb(path, mode, image_format):
    image = create_image(1, (96, 64)).convert(mode)
    save_image(image, path, image_format)
    assert_thumbnail_shows(path, image)


@pytest.mark.parametrize("image_format", ["PNG", "HEIF", "TIFF"])
def test_16_bit_values_are_scaled_and_not_clipped(path, image_format):
    image = create_image(2, (96, 64)).convert("L")
    save_image(Image.fromarray(np.asarray(image).astype(np.uint16) * 257), path, image_format)
    assert_thumbnail_shows(path, image)


@pytest.mark.parametrize(
    ("mode", "options"),
    [
        ("RGBA", {"format": "PNG"}),
        ("RGBA", {"format": "WEBP"}),
        ("RGBA", {"format": "HEIF"}),
        ("P", {"format": "PNG", "transparency": 0}),
    ],
)
def test_transparent_pixels_become_white(path, mode, options):
    Image.new(mode, (64, 64), 0).save(path, **options)
    assert_thumbnail_shows(path, Image.new("RGB", (64, 64), "white"))


@pytest.mark.parametrize(("mode", "tags"), [("RGB", {ExifTags.Base.NewSubfileType: 1}), ("F", {})])
def test_raw_preview_and_float_tiff_are_skipped(path, mode, tags):
    create_image(3).convert(mode).save(path, "TIFF", tiffinfo=tags)
    assert create_thumbnail(path, SIZE) is SkipReason.NOT_A_PHOTO


def test_thumbnail_has_no_metadata(path):
    exif = Image.Exif()
    exif[ExifTags.Base.Artist] = "MARKER"
    create_image(3).save(path, "JPEG", exif=exif, comment="MARKER", xmp=b"MARKER")
    assert b"MARKER" not in create_thumbnail(path, SIZE)


@pytest.mark.parametrize("image_format", ALL_FORMATS)
@pytest.mark.parametrize("kept_share", [0.02, 0.5, 0.9])
def test_truncated_file_is_skipped(path, image_format, kept_share):
    Image.effect_mandelbrot((128, 128), (-2, -1, 1, 1), 50).convert("RGB").save(path, image_format)
    content = path.read_bytes()
    path.write_bytes(content[: int(kept_share * len(content))])
    assert create_thumbnail(path, SIZE) is SkipReason.DAMAGED


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("image_format", ALL_FORMATS)
def test_corrupt_bytes_never_raise(path, image_format):
    exif, buffer, generator = Image.Exif(), io.BytesIO(), np.random.default_rng(0)
    exif[ExifTags.Base.Orientation] = 6
    create_image(4).save(buffer, image_format, exif=exif.tobytes())
    for _ in range(100):
        content = np.frombuffer(buffer.getvalue(), np.uint8).copy()
        content[generator.integers(len(content), size=3)] = generator.integers(256, size=3)
        path.write_bytes(content)
        assert isinstance(create_thumbnail(path, SIZE), bytes | SkipReason)


@pytest.mark.filterwarnings("ignore::PIL.Image.DecompressionBombWarning")
@pytest.mark.parametrize("side", [9000, 12_000, 100_000])
def test_decompression_bomb_is_skipped_before_decoding(path, side):
    create_image(5).save(path, "PNG")
    write_png_header(path, side)
    assert create_thumbnail(path, SIZE) is SkipReason.TOO_LARGE


def test_huge_file_is_skipped(path):
    create_image(5).save(path, "WEBP")
    with path.open("ab") as file:
        file.truncate(decoding.MAX_FILE_BYTES + 1)
    assert create_thumbnail(path, SIZE) is SkipReason.TOO_LARGE


def test_heic_without_its_decoder_names_the_package(path, monkeypatch):
    create_image(6).save(path, "HEIF")
    monkeypatch.setitem(sys.modules, "pillow_heif", None)
    uncached_function = decoding._register_heic_decoder.__wrapped__
    monkeypatch.setattr(decoding, "_register_heic_decoder", uncached_function)
    assert "pip install pillow-heif" in create_thumbnail(path, SIZE)
