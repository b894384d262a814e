"""JPEG's rounding error does not shrink with a photo's contrast."""

import pytest
from PIL import Image

from mirelay.tasks.photos.dataset import load_photos
from mirelay.tasks.photos.options import PhotoOptions
from tests.tasks.photo_files import create_image

OPTIONS = PhotoOptions(image_size=32)
PHOTO_COUNT = 16


@pytest.fixture
def directory(tmp_path):
    for name in ("originals", "copies"):
        (tmp_path / name).mkdir()
    for seed in range(PHOTO_COUNT):
        image = create_image(seed, (400, 300)).point(lambda value: value // 16)
        image.save(tmp_path / f"originals/{seed}.jpg", quality=92)
        image.resize((200, 150)).save(tmp_path / f"copies/{seed}.jpg", quality=80)
    return tmp_path


def test_only_a_contributors_dark_copies_count_once(directory):
    assert len(load_photos(directory, OPTIONS, is_contributed=True)) == PHOTO_COUNT
    # A ledger may commit to the fingerprint of this selection.
    assert len(load_photos(directory, OPTIONS)) > PHOTO_COUNT


def test_dark_copies_of_removed_originals_are_recognized(directory):
    originals, copies = (
        load_photos(directory / name, OPTIONS, is_contributed=True)
        for name in ("originals", "copies")
    )
    assert len(copies.find_copies(originals.read_signatures())) == PHOTO_COUNT


def test_compressed_copies_at_15_percent_exposure_count_once(tmp_path):
    for seed in range(PHOTO_COUNT):
        image = create_image(seed, (400, 300)).point(lambda value: value * 0.15)
        image.save(tmp_path / f"{seed}.jpg", quality=92)
        image.resize((200, 150)).save(tmp_path / f"{seed}-copy.jpg", quality=35)
    assert len(load_photos(tmp_path, OPTIONS, is_contributed=True)) == PHOTO_COUNT


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F827: strong compression exceeds the limit"
)
def test_strongly_compressed_dark_copies_count_once(directory):
    for path in (directory / "originals").iterdir():
        with Image.open(path) as image:
            image.resize((200, 150)).save(directory / "copies" / path.name, quality=20)
    assert len(load_photos(directory, OPTIONS, is_contributed=True)) == PHOTO_COUNT
