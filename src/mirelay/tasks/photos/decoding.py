"""Converts a photo file to a square thumbnail. All functions are thread-safe."""

import contextlib
import enum
import functools
import io
import os
import re
import struct
import threading
import warnings
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from PIL import ExifTags, Image, PngImagePlugin

Pixels = NDArray[np.uint8]

MAX_FILE_BYTES = 256 << 20
MAX_PIXEL_COUNT = 80_000_000
MIN_SIDE = 16
CLASS_PREFIX = "class-"  # Optional, in the name of a class directory.

# Pillow is offered only the format that the signature names, so no other parser sees the file.
_SIGNATURES = {
    "JPEG": re.compile(rb"\xff\xd8\xff"),
    "PNG": re.compile(rb"\x89PNG\r\n\x1a\n"),
    "WEBP": re.compile(rb"RIFF....WEBP", re.DOTALL),
    # After a generic major brand, the compatible brands name the codec.
    "AVIF": re.compile(rb"....ftyp(m[is]f1(....)+)?avi[fs]", re.DOTALL),
    "HEIF": re.compile(rb"....ftyp(hei[cxms]|hev[cxms]|mif1|msf1)", re.DOTALL),
    # With BigTIFF, but without Canon's raw files.
    "TIFF": re.compile(rb"(II[*+]\x00|MM\x00[*+])(?!....CR\x02)", re.DOTALL),
    "BMP": re.compile(rb"BM.{12}[\x0c\x28\x34\x38\x40\x6c\x7c]\x00{3}", re.DOTALL),
    "GIF": re.compile(rb"GIF8[79]a"),
}
SIGNATURE_BYTES = 48

# By EXIF orientation. `ImageOps.exif_transpose` would rotate the full image and re-encode its
# metadata, while only the small square needs rotating.
_TRANSPOSITIONS = {
    2: Image.Transpose.FLIP_LEFT_RIGHT,
    3: Image.Transpose.ROTATE_180,
    4: Image.Transpose.FLIP_TOP_BOTTOM,
    5: Image.Transpose.TRANSPOSE,
    6: Image.Transpose.ROTATE_270,
    7: Image.Transpose.TRANSVERSE,
    8: Image.Transpose.ROTATE_90,
}

# What Pillow and libheif raise for malformed pixels or tags.
_DECODER_ERRORS = (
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

# Larger images are decoded one at a time, so that peak memory does not grow with the threads.
_MAX_CONCURRENT_PIXEL_COUNT = 25_000_000
_large_image_lock = threading.Lock()

# Pillow warns about large images, which have their own limit here, and about damaged tags
# that it ignores. `catch_warnings` is not thread-safe.
warnings.filterwarnings("ignore", module=r"PIL\.")
# An editor's history or a color profile can exceed the default of 1 MiB for one compressed chunk.
PngImagePlugin.MAX_TEXT_CHUNK = PngImagePlugin.MAX_TEXT_MEMORY


class SkipReason(enum.StrEnum):
    """Why a path gives no example. The values are shown to users."""

    DELETED = "in a trash directory, or marked as deleted"
    HIDDEN = "hidden or locked"
    LIBRARY = "a program's library, which can hold deleted, hidden and other people's photos"
    VERSION_HISTORY = "a backup's version history, which can hold deleted photos"
    PROGRAM_DATA = "a program's thumbnails, previews, cache or data"
    PRIVATE_NAME = (
        "named like screenshots, messages, scans or personal documents; "
        "`--include '*' --include NAME` adds one"
    )
    EXCLUDED = "matches --exclude"
    REVIEWED = "excluded in `mirelay review`, or a copy of something that is excluded"
    UNLABELLED = "has no class; `mirelay review` labels photos"
    NOT_INCLUDED = "matches no --include"
    UNCONFIRMED = "its directory is not confirmed; run `mirelay check DATA` on a terminal"
    EMPTY = "empty"
    DAMAGED = "truncated or damaged, or an unsupported variant of its format"
    TOO_LARGE = f"over {MAX_PIXEL_COUNT // 10**6} megapixels or {MAX_FILE_BYTES >> 20} MiB"
    TOO_SMALL = f"under {MIN_SIDE} pixels wide or high"
    UNREADABLE = "unreadable"
    NO_HEIC_DECODER = "HEIC, which needs `pip install pillow-heif`"
    CACHE_FULL = "beyond the size limit of the index"
    DIRECTORY_LINK = "a link to a directory, which is not followed"
    UNKNOWN_CLASS = "not one of the network's class directories; `mirelay review` labels photos"
    EXCLUDED_CLASS = (
        "named or marked like trash, a private album or a cache; if it really holds that class, "
        f"put `{CLASS_PREFIX}` before its name"
    )
    AMBIGUOUS_CLASS = "the same photo is in several classes"
    DUPLICATE = "a copy of another photo"
    SIMILAR = "almost identical to another photo, such as a resized or re-encoded copy"
    NOT_A_PHOTO = "not a JPEG, PNG, WebP, HEIC, AVIF, TIFF, BMP or GIF photo"
    NOT_TEXT = "not a .txt, .md or .rst file"
    SECRET = "may contain a password, API token, private key, recovery phrase or voucher"


def detect_format(content: bytes) -> str | None:
    return next((name for name, rule in _SIGNATURES.items() if rule.match(content)), None)


def create_thumbnail(path: Path, size: int) -> bytes | SkipReason:
    """Return the upright central square as an RGB JPEG of `size` pixels, with no metadata."""
    try:
        with path.open("rb") as file:
            signature, file_bytes = file.read(SIGNATURE_BYTES), os.fstat(file.fileno()).st_size
    except OSError:
        return SkipReason.UNREADABLE
    image_format = detect_format(signature)
    if image_format is None:
        return SkipReason.NOT_A_PHOTO if signature else SkipReason.EMPTY
    if file_bytes > MAX_FILE_BYTES:
        return SkipReason.TOO_LARGE
    if image_format == "HEIF" and not _register_heic_decoder():
        return SkipReason.NO_HEIC_DECODER
    try:
        with Image.open(path, formats=[image_format]) as image:
            if image_format == "TIFF" and not _is_tiff_photo(image):
                return SkipReason.NOT_A_PHOTO
            return _reduce_image(image, size)
    except Image.DecompressionBombError:
        return SkipReason.TOO_LARGE
    except _DECODER_ERRORS as error:
        # Only the operating system sets errno. Its failure may be temporary.
        is_system_error = isinstance(error, OSError) and error.errno is not None
        return SkipReason.UNREADABLE if is_system_error else SkipReason.DAMAGED


def decode_thumbnail(thumbnail: bytes) -> Pixels:
    """Return an array of shape (size, size, 3)."""
    with Image.open(io.BytesIO(thumbnail), formats=["JPEG"]) as image:
        return np.asarray(image)


@functools.cache
def _register_heic_decoder() -> bool:
    """The decoder is optional, because its wheels are under the GPL (journal/photo-tasks.md)."""
    try:
        import pillow_heif
    except ImportError:
        return False
    pillow_heif.register_heif_opener(decode_threads=1, depth_images=False, aux_images=False)
    return True


def _is_tiff_photo(image: Image.Image) -> bool:
    """A camera's raw file starts with a preview, and 32-bit samples have no defined range."""
    is_preview = image.getexif().get(ExifTags.Base.NewSubfileType, 0) & 1
    return not is_preview and image.mode not in ("I", "F")


def _reduce_image(image: Image.Image, size: int) -> bytes | SkipReason:
    if min(image.size) < MIN_SIDE:
        return SkipReason.TOO_SMALL
    full_pixel_count = image.width * image.height
    # JPEG decodes at up to an eighth of the size, and HEIC may have an embedded thumbnail.
    image.draft(None, (2 * size, 2 * size))
    # A progressive JPEG buffers all of its coefficients at any scale.
    pixel_count = full_pixel_count if image.info.get("progressive") else image.width * image.height
    if pixel_count > MAX_PIXEL_COUNT:
        return SkipReason.TOO_LARGE
    is_large = pixel_count > _MAX_CONCURRENT_PIXEL_COUNT
    with _large_image_lock if is_large else contextlib.nullcontext():
        square = _resize_central_square(image, size)
        orientation = read_orientation(image)
        image.close()  # Frees the pixels before the next large image is decoded.
    if orientation in _TRANSPOSITIONS:
        square = square.transpose(_TRANSPOSITIONS[orientation])
    # A new image has no metadata, and shows transparent pixels as white.
    thumbnail = Image.new("RGB", square.size, "white")
    thumbnail.paste(square, mask=square if square.mode == "RGBA" else None)
    output = io.BytesIO()
    thumbnail.save(output, "JPEG", quality=95, subsampling="4:4:4")
    return output.getvalue()


def read_orientation(image: Image.Image) -> int | None:
    """Return None if the EXIF data is invalid, which leaves the pixels usable."""
    try:
        return image.getexif().get(ExifTags.Base.Orientation) or 1
    except _DECODER_ERRORS:
        return None


def _resize_central_square(image: Image.Image, size: int) -> Image.Image:
    """Return an RGB or RGBA image."""
    image.load()
    if image.mode.startswith("I;16"):
        # `convert` would clip 16-bit values at 255 instead of scaling them.
        image = Image.fromarray(_convert_wide_gray(image))
    mode = "RGBA" if image.has_transparency_data else "RGB"
    if image.mode != mode:
        image = image.convert(mode)
    side = min(image.size)
    left, top = (image.width - side) / 2, (image.height - side) / 2
    box = (left, top, left + side, top + side)
    return image.resize((size, size), Image.Resampling.BICUBIC, box, reducing_gap=3)


def _convert_wide_gray(image: Image.Image) -> Pixels:
    """Pillow neither scales a TIFF's 12-bit samples nor inverts its 16-bit WhiteIsZero ones."""
    tags = image.getexif() if image.format == "TIFF" else Image.Exif()
    bit_count = int(np.max(tags.get(ExifTags.Base.BitsPerSample, 16)))
    pixels: Pixels = (np.asarray(image) >> (bit_count - 8)).astype(np.uint8)
    return ~pixels if tags.get(ExifTags.Base.PhotometricInterpretation) == 0 else pixels
