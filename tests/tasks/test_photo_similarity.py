import io
import struct

import numpy as np
import pytest
from PIL import ImageCms

from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.options import PhotoOptions
from mirelay.tasks.photos.similarity import compute_signature, find_originals
from tests.tasks.photo_files import create_image

OPTIONS = PhotoOptions(image_size=32)


def test_resized_copies_count_once_and_inherit_the_used_id(tmp_path):
    images = [create_image(seed, (400, 300)) for seed in range(8)]
    for seed, image in enumerate(images):
        image.save(tmp_path / f"{seed}.png")
    used_hashes = update_index(tmp_path, OPTIONS).content_hashes
    for seed, image in enumerate(images):
        image.resize((200, 150)).save(tmp_path / f"{seed}.jpg", quality=70)
        image.save(tmp_path / f"{seed}.webp")
    index = update_index(tmp_path, OPTIONS)
    assert [item.reason for item in index.skipped_paths] == [SkipReason.SIMILAR] * 16
    assert {index.aliases.get(item, item) for item in used_hashes} == set(index.content_hashes)

    for path in tmp_path.glob("[1-7].*"):
        path.unlink()
    assert len(update_index(tmp_path, OPTIONS).cache.read_signatures()) == 3


def test_sequences_details_and_low_contrast_stay_distinct():
    cells = np.arange(192, dtype=np.uint8)
    assert find_originals([(cells + shift).tobytes() for shift in (0, 2, 4, 6)]) == [0, 0, 2, 2]
    assert find_originals([cells.tobytes(), b"\x14" + cells[1:].tobytes()]) == [0, 1]
    assert find_originals([(cells % 4).tobytes(), (cells % 5).tobytes()]) == [0, 1]


def create_profile(primaries):
    """Replace the XYZ colorants of LittleCMS's sRGB profile."""
    content = bytearray(ImageCms.ImageCmsProfile(ImageCms.createProfile("sRGB")).tobytes())
    for tag, values in zip((b"rXYZ", b"gXYZ", b"bXYZ"), primaries, strict=True):
        (offset,) = struct.unpack_from(">I", content, content.index(tag) + 4)
        struct.pack_into(">3i", content, offset + 8, *(round(65536 * item) for item in values))
    return ImageCms.ImageCmsProfile(io.BytesIO(content))


@pytest.mark.parametrize("direction", [1, -1])
def test_srgb_copy_of_a_display_p3_photo_is_recognized(direction):
    profile = create_profile(
        [(0.5151, 0.2412, -0.0011), (0.2920, 0.6922, 0.0419), (0.1571, 0.0666, 0.7841)]
    )
    copies = [create_image(seed, (64, 64)) for seed in range(8)]
    photos = [
        ImageCms.profileToProfile(item, ImageCms.createProfile("sRGB"), profile) for item in copies
    ]
    signatures = [compute_signature(np.asarray(item)) for item in (*photos, *copies)]
    assert find_originals(signatures[::direction]) == [*range(8)] * 2
