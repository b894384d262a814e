"""Converts a photo file to a square thumbnail. All functions are thread-safe."""

import contextlib
import enum
import functools
import io
import os
import re
import threading
import warnings
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from PIL import ExifTags, Image, ImageStat, PngImagePlugin

from mirelay.tasks.photos.pixels import (
    DECODER_ERRORS,
    MAX_PIXEL_COUNT,
    encode_square,
    select_decoding_scale,
)

Pixels = NDArray[np.uint8]

MAX_FILE_BYTES = 256 << 20
MIN_SIDE = 16
_MAX_HIDDEN_DEVIATION = 8  # Of the 8-bit colors of fully transparent pixels.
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
    PROCESSOR_MISMATCH = (
        "16-bit gray, or with transparency that hides or forms the picture, which the model's "
        "processor misreads; save it as an opaque 8-bit file, or create the network with "
        'task_options.pixel_format="jpeg"'
    )
    BLACK = (
        "almost black; if it is a 16-bit file with 10-bit or 12-bit values, scale them to 16 bits"
    )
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


def create_thumbnail(path: Path, size: int, pixel_format: str = "jpeg") -> bytes | SkipReason:
    """Return the result of `encode_square`."""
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
            return _reduce_image(image, size, pixel_format)
    except Image.DecompressionBombError:
        return SkipReason.TOO_LARGE
    except DECODER_ERRORS as error:
        # Only the operating system sets errno. Its failure may be temporary.
        is_system_error = isinstance(error, OSError) and error.errno is not None
        return SkipReason.UNREADABLE if is_system_error else SkipReason.DAMAGED


def has_16_bit_samples(path: Path) -> bool:
    """Pillow reduces 16-bit colors to the mode RGB, so only the decoder's raw mode shows them."""
    with contextlib.suppress(*DECODER_ERRORS), Image.open(path, formats=["PNG", "TIFF"]) as image:
        return any(";16" in str(tile.args) for tile in image.tile)
    return False


def decode_thumbnail(thumbnail: bytes) -> Pixels:
    """Return an array of shape (size, size, 3)."""
    with Image.open(io.BytesIO(thumbnail), formats=["JPEG", "PNG"]) as image:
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


def _reduce_image(image: Image.Image, size: int, pixel_format: str) -> bytes | SkipReason:
    if min(image.size) < MIN_SIDE:
        return SkipReason.TOO_SMALL
    full_pixel_count, uses_library_transform = image.width * image.height, pixel_format != "jpeg"
    select_decoding_scale(image, size, pixel_format)
    # A progressive JPEG buffers all of its coefficients at any scale.
    pixel_count = full_pixel_count if image.info.get("progressive") else image.width * image.height
    if uses_library_transform:  # It resizes before it crops.
        pixel_count = max(pixel_count, size**2 * max(image.size) // min(image.size))
    if pixel_count > MAX_PIXEL_COUNT:
        return SkipReason.TOO_LARGE
    is_large = pixel_count > _MAX_CONCURRENT_PIXEL_COUNT
    # Closing frees the pixels before the next large image is decoded.
    with _large_image_lock if is_large else contextlib.nullcontext(), contextlib.closing(image):
        if uses_library_transform and _is_misread_as_rgb(image):
            return SkipReason.PROCESSOR_MISMATCH
        return encode_square(image, size, pixel_format)


def _is_misread_as_rgb(image: Image.Image) -> bool:
    """`convert("RGB")` clips 16-bit gray, reveals erased content, and drops shapes in alpha."""
    image.load()
    if image.mode.startswith("I;16") or not image.has_transparency_data:
        return image.mode.startswith("I;16")
    image = image.convert("RGBA")
    *color_deviations, alpha_deviation = ImageStat.Stat(image).stddev
    hidden_mask = image.getchannel("A").point([255] + 255 * [0])
    hidden_deviation = max(ImageStat.Stat(image, hidden_mask).stddev)
    return hidden_deviation > _MAX_HIDDEN_DEVIATION or max(color_deviations) < alpha_deviation / 32
