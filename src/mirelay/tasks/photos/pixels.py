"""Converts an opened photo to the square that a network reads.

Exports contain this source, so it imports nothing from Mirelay. Ledgers commit to hashes of its
results: a change to them needs a new `pixel_format`.
"""

import io
import struct

import numpy as np
from PIL import ExifTags, Image

MAX_PIXEL_COUNT = 80_000_000

# What Pillow and libheif raise for malformed pixels or tags.
DECODER_ERRORS = (
    OSError,
    ValueError,
    SyntaxError,
    EOFError,
    RuntimeError,
    LookupError,
    TypeError,
    ArithmeticError,
    struct.error,
)

# By EXIF orientation. `ImageOps.exif_transpose` would also re-encode the metadata, which can fail.
_TRANSPOSITIONS = {
    2: Image.Transpose.FLIP_LEFT_RIGHT,
    3: Image.Transpose.ROTATE_180,
    4: Image.Transpose.FLIP_TOP_BOTTOM,
    5: Image.Transpose.TRANSPOSE,
    6: Image.Transpose.ROTATE_270,
    7: Image.Transpose.TRANSVERSE,
    8: Image.Transpose.ROTATE_90,
}


def select_decoding_scale(image: Image.Image, size: int, pixel_format: str) -> None:
    """JPEG decodes at up to an eighth of the size, and HEIC may have an embedded thumbnail."""
    if pixel_format == "jpeg" or image.width * image.height > MAX_PIXEL_COUNT:
        image.draft(None, (2 * size, 2 * size))


def encode_square(image: Image.Image, size: int, pixel_format: str) -> bytes:
    """Return the upright central square as an RGB file of `size` pixels, with no metadata."""
    image.load()
    thumbnail, output = Image.new("RGB", (size, size), "white"), io.BytesIO()
    if pixel_format == "jpeg":
        square = _rotate_upright(_resize_central_square(image, size), read_orientation(image))
        thumbnail.paste(square, mask=square if square.mode == "RGBA" else None)
        thumbnail.save(output, "JPEG", quality=95, subsampling="4:4:4")
    else:
        thumbnail.paste(_apply_library_transform(image, size, pixel_format))
        thumbnail.save(output, "PNG", compress_level=1)
    return output.getvalue()


def read_orientation(image: Image.Image) -> int | None:
    """Return None if the EXIF data is invalid, which leaves the pixels usable."""
    try:
        return image.getexif().get(ExifTags.Base.Orientation) or 1
    except DECODER_ERRORS:
        return None


def _rotate_upright(image: Image.Image, orientation: int | None) -> Image.Image:
    is_rotated = orientation in _TRANSPOSITIONS
    return image.transpose(_TRANSPOSITIONS[orientation or 1]) if is_rotated else image


def _apply_library_transform(image: Image.Image, size: int, library: str) -> Image.Image:
    """Resize the shorter side and crop, with the rounding of `library`."""
    image = _rotate_upright(image, read_orientation(image))
    if image.mode != "RGB":
        image = image.convert("RGB")
    width, height = (size * side // min(image.size) for side in image.size)
    margins = [(side - size) / 2 for side in (width, height)]
    left, top = (round(margin) if library == "timm" else int(margin) for margin in margins)
    resized = image.resize((width, height), Image.Resampling.BICUBIC)
    return resized.crop((left, top, left + size, top + size))


def _resize_central_square(image: Image.Image, size: int) -> Image.Image:
    """Return an RGB or RGBA image."""
    if image.mode.startswith("I;16"):
        # `convert` would clip 16-bit values at 255 instead of scaling them.
        image = _convert_wide_gray(image)
    mode = "RGBA" if image.has_transparency_data else "RGB"
    if image.mode != mode:
        image = image.convert(mode)
    side = min(image.size)
    left, top = (image.width - side) / 2, (image.height - side) / 2
    box = (left, top, left + side, top + side)
    return image.resize((size, size), Image.Resampling.BICUBIC, box, reducing_gap=3)


def _convert_wide_gray(image: Image.Image) -> Image.Image:
    """Pillow neither scales a TIFF's 12-bit samples nor inverts its 16-bit WhiteIsZero ones."""
    tags = image.getexif() if image.format == "TIFF" else Image.Exif()
    bit_count = int(np.max(tags.get(ExifTags.Base.BitsPerSample, 16)))
    pixels = (np.asarray(image) >> (bit_count - 8)).astype(np.uint8)
    is_inverted = tags.get(ExifTags.Base.PhotometricInterpretation) == 0
    return Image.fromarray(~pixels if is_inverted else pixels)
