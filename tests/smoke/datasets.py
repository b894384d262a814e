"""Small generated datasets, in the formats of the real ones. A model can learn each of them."""

import gzip
import tomllib
from pathlib import Path

import numpy as np
from PIL import Image

from tests.support.shared_files import cache_across_workers, get_shared_path
from tests.tasks.sequence_models import create_conversation, write_records, write_tone

ROOT_DIRECTORY = Path(__file__).parents[2]
_PHOTO_COUNT = 6800
_IDX_IMAGE_COUNT = 7000  # In each of the two parts.
_CLASS_COUNT = 10
_PROTOTYPE_COUNT = 4  # Of one class.


def _create_images(labels, side, seed):
    """Blend a prototype of each label with noise. The calibration refuses an easier dataset."""
    shape, generator = (side // 4, side // 4, 1), np.random.default_rng(seed + 1)
    prototypes = np.random.default_rng(0).random((_CLASS_COUNT, _PROTOTYPE_COUNT, *shape))
    signals = prototypes[labels, generator.integers(_PROTOTYPE_COUNT, size=len(labels))]
    return ((signals + generator.random(signals.shape)) / 2).repeat(4, 1).repeat(4, 2)


def _add_colors(brightness):
    """The hue depends on the brightness, which gives the colorizer something to learn."""
    return 0.15 + 0.7 * brightness + 0.15 * np.sin(2 * np.pi * (2 * brightness + np.arange(3) / 3))


def _write_photos(directory, texture_share):
    labels = np.arange(_PHOTO_COUNT) % _CLASS_COUNT
    tiles = np.random.default_rng(3).random((_PHOTO_COUNT, 2, 2, 1)).repeat(4, 1).repeat(4, 2)
    images = (1 - texture_share) * _create_images(labels, 32, seed=0)
    images += texture_share * np.tile(tiles, (1, 4, 4, 1))
    scenario = tomllib.loads((ROOT_DIRECTORY / "scenarios/real/classification.toml").read_text())
    for index, image in enumerate(images):
        class_directory = directory / scenario["task"]["options"]["class_names"][labels[index]]
        class_directory.mkdir(parents=True, exist_ok=True)
        Image.fromarray(np.uint8(255 * _add_colors(image))).save(class_directory / f"{index}.jpg")
    return directory


@cache_across_workers
def write_photo_dataset():
    return _write_photos(get_shared_path("smoke-photos"), texture_share=0)


@cache_across_workers
def write_textured_dataset():
    """A repeated tile makes masked patches predictable."""
    return _write_photos(get_shared_path("smoke-textures"), texture_share=1 / 3)


@cache_across_workers
def write_idx_dataset():
    """The format of Fashion-MNIST. Its reader skips the headers."""
    (directory := get_shared_path("smoke-idx")).mkdir()
    for seed, part in enumerate(("train", "t10k")):
        labels = np.random.default_rng(seed).integers(_CLASS_COUNT, size=_IDX_IMAGE_COUNT)
        contents = {
            "images-idx3": bytes(16) + np.uint8(255 * _create_images(labels, 28, seed)).tobytes(),
            "labels-idx1": bytes(8) + labels.astype(np.uint8).tobytes(),
        }
        for name, content in contents.items():
            (directory / f"{part}-{name}-ubyte.gz").write_bytes(gzip.compress(content, 1))
    return directory


def create_text(seed, line_count):
    words = ["model", "turn", "ledger", "replica", "version", "delta", "reads", "writes", "the"]
    lines = np.random.default_rng(seed).choice(words, (line_count, 12))
    return "".join(f"{' '.join(line)}.\n" for line in lines)


@cache_across_workers
def write_text_dataset():
    directory = get_shared_path("smoke-text")
    for index in range(40):
        (source_directory := directory / f"source-{index % 4}").mkdir(parents=True, exist_ok=True)
        (source_directory / f"{index}.txt").write_text(create_text(index, 400))
    return directory


def _write_photo_set(path, seeds):
    for seed in seeds:
        (directory := path / str(seed % _CLASS_COUNT)).mkdir(parents=True, exist_ok=True)
        (image,) = _create_images([seed % _CLASS_COUNT], 32, seed)
        Image.fromarray(np.uint8(255 * _add_colors(image))).save(directory / f"{seed}.png")


def _write_conversation_set(path, seeds):
    records = (create_conversation("Hi", create_text(seed, 1).strip()) for seed in seeds)
    write_records(path.with_suffix(".jsonl"), *records)


def _write_recording_set(path, seeds):
    for seed in seeds:
        write_tone(path / f"{seed}.wav", 400 * (1 + seed % 3) + seed / 20, seconds=0.2)
        (path / f"{seed}.txt").write_text(("low", "middle", "high")[seed % 3])


def write_split_dataset(task_name, directory):
    write_set = {
        "photo-classes": _write_photo_set,
        "chat": _write_conversation_set,
        "speech": _write_recording_set,
    }[task_name]
    sizes = {"training": 300, "secret": 1100, "test": 32, "cheaters": 128}
    sizes |= {f"collections/{index}": 128 for index in range(8)}
    start = 0
    (directory / "collections").mkdir(parents=True)
    for name, size in sizes.items():
        write_set(directory / name, range(start, start := start + size))
    return directory
