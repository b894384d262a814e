import contextlib
import io
import sqlite3
import struct
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pillow_heif
import pytest
from blake3 import blake3
from PIL import ExifTags, Image

from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.work import WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.tasks.data.example_ids import count_shared_examples
from mirelay.tasks.photos import decoding, pixels
from mirelay.tasks.photos.cache import get_cache_path, remove_cache
from mirelay.tasks.photos.dataset import load_photos, write_pack
from mirelay.tasks.photos.identity import compute_content_hash
from mirelay.tasks.photos.options import PhotoOptions
from mirelay.tasks.photos.tasks import MaskedPhotoTask
from tests.tasks.photo_files import create_image, write_photos

OPTIONS = PhotoOptions(image_size=16)
FORMATS = ["JPEG", "PNG", "WEBP", "HEIF", "AVIF", "TIFF"]

pillow_heif.register_heif_opener()


def encode_image(seed, image_format, **options):
    buffer = io.BytesIO()
    create_image(seed).save(buffer, image_format, **options)
    return buffer.getvalue()


def change_resampler(monkeypatch):
    resize = pixels._resize_central_square
    monkeypatch.setattr(
        pixels,
        "_resize_central_square",
        lambda image, size: resize(image, size).point(lambda value: value + 1),
    )


def test_ids_do_not_depend_on_the_resampler(tmp_path, monkeypatch):
    for seed, image_format in enumerate(FORMATS):
        (tmp_path / image_format).write_bytes(encode_image(seed, image_format))
    first = load_photos(tmp_path, OPTIONS)
    remove_cache(get_cache_path(tmp_path, 16, ()))
    change_resampler(monkeypatch)
    second = load_photos(tmp_path, OPTIONS)
    assert first.compute_fingerprint() != second.compute_fingerprint()
    assert len(set(first.get_example_ids()) & set(second.get_example_ids())) == len(FORMATS)


@pytest.mark.parametrize("image_format", FORMATS)
def test_hash_covers_the_image_and_no_tags(image_format):
    exif = Image.Exif()
    exif[ExifTags.Base.Artist] = "MARKER"
    plain = encode_image(0, image_format)
    tagged = encode_image(0, image_format, exif=exif.tobytes(), xmp=b"<x:xmpmeta/>")
    assert b"MARKER" in tagged
    assert compute_content_hash(plain) == compute_content_hash(tagged + b"appended video")
    assert compute_content_hash(plain) != compute_content_hash(encode_image(1, image_format))
    for index in range(len(tagged)):
        for damaged in (tagged[:index], tagged[:index] + b"\xff" + tagged[index + 1 :]):
            assert len(compute_content_hash(damaged)) == 16


@pytest.mark.parametrize(
    ("prefix", "image_data", "suffix"),
    [
        (b"\xff\xd8\xff\xe1\0\4\xff\xd9", b"\xff\xda\0\2a\xff\0b\xff\xd0c", b"\xff\xd9"),
        (b"\x89PNG\r\n\x1a\n\0\0\0\3IDAT", b"abc", b"crc_\0\0\0\0IENDcrc_"),
        (b"RIFF\x10\0\0\0WEBPVP8L\3\0\0\0", b"abc", b"\0"),
        (b"GIF89a\1\0\1\0\0\0\0!\xfe\1a\0", b",\0\0\0\0\1\0\1\0\0\2\3abc\0", b";"),
        (b"MM\0*\0\0\0\x0b", b"abc", struct.pack(">HHHIIHHII", 2, 273, 4, 1, 8, 279, 4, 1, 3)),
        (b"BM" + bytes(12) + b"\x0c\0\0\0", b"\1\0\1\0\1\0\x18\0abc\0", b""),
    ],
)
def test_hashed_bytes_are_fixed(prefix, image_data, suffix):
    assert compute_content_hash(prefix + image_data + suffix) == blake3(image_data).digest(16)


@pytest.mark.parametrize(
    ("image_format", "tags"), [("GIF", {"comment": "MARKER"}), ("BMP", {"dpi": (300, 300)})]
)
def test_hash_omits_comments_and_resolution(image_format, tags):
    plain, tagged = encode_image(0, image_format), encode_image(0, image_format, **tags)
    assert plain != tagged and compute_content_hash(plain) == compute_content_hash(tagged)
    assert compute_content_hash(plain) != compute_content_hash(encode_image(1, image_format))


def test_old_index_retries_files_of_added_formats(tmp_path, monkeypatch):
    root = write_photos(tmp_path / "photos", [0])
    create_image(1).save(root / "1.bmp")
    with monkeypatch.context() as patch:
        patch.delitem(decoding._SIGNATURES, "BMP")
        assert len(load_photos(root, OPTIONS)) == 1
    with contextlib.closing(sqlite3.connect(get_cache_path(root, 16, ()))) as connection:
        connection.execute("PRAGMA user_version = 0")
    assert len(load_photos(root, OPTIONS)) == 2


def test_lossless_copy_and_pack_are_the_same_photo(tmp_path):
    root = write_photos(tmp_path / "photos", [0])
    with Image.open(write_photos(root / "album", [1]) / "1.jpg") as image:
        image.save(root / "copy.png")
    dataset = load_photos(root, OPTIONS)
    assert sorted(dataset.get_sources(np.arange(len(dataset)))) == [0, 1]
    write_pack(dataset, OPTIONS, tmp_path / "pack")
    pack = load_photos(tmp_path / "pack", OPTIONS)
    assert count_shared_examples(dataset, pack) == count_shared_examples(pack, dataset) == 2


async def test_photos_recorded_by_thumbnail_hash_stay_used(tmp_path, monkeypatch):
    root, state = write_photos(tmp_path / "photos", range(5)), StateDirectory(tmp_path)
    for name, replacement in {
        "trainer.load_pinned_task": lambda *_: MaskedPhotoTask(OPTIONS),
        "trainer.ModelRunner": lambda task: SimpleNamespace(task=task),
        "work.MIN_EXAMPLE_COUNT": 1,
        "worker.fetch_task": AsyncMock(),
        "worker.Worker.measure_benchmark_budget": AsyncMock(),
        "worker.find_trusted_task_file": lambda *_: None,
    }.items():
        monkeypatch.setattr(f"mirelay.contributor.{name}", replacement)

    async def count_unused_photos():
        worker = Worker(AsyncMock(), SimpleNamespace(directory=state), WorkOptions(data_path=root))
        await worker.load_trainer()
        return len(worker.trainer.indices)

    # The ids and the index of version 0.1.0.
    images = load_photos(root, OPTIONS).read_images(np.arange(3))
    UsedExamples(state).add_ids(b"".join(blake3(image.tobytes()).digest(8) for image in images))
    cache_path = get_cache_path(root, 16, ())
    with contextlib.closing(sqlite3.connect(cache_path)) as connection:
        connection.execute("DROP TABLE contents")

    change_resampler(monkeypatch)
    assert await count_unused_photos() == 2
    remove_cache(cache_path)
    assert await count_unused_photos() == 2
