"""The split of a directory of classes."""

import json

import numpy as np
from PIL import Image

from mirelay.simulation.data.class_directories import split_class_directories
from mirelay.simulation.data.files import SIZES_FILE_NAME
from mirelay.simulation.data.settings import DatasetSettings


def test_small_training_set_has_every_class(tmp_path):
    generator, source, output = np.random.default_rng(0), tmp_path / "source", tmp_path / "split"
    for index in range(120):
        (directory := source / f"class-{index % 10}").mkdir(parents=True, exist_ok=True)
        pixels = generator.integers(256, size=(32, 32, 3), dtype=np.uint8)
        Image.fromarray(pixels).save(directory / f"{index}.png")
    settings = DatasetSettings(
        path=str(source),
        training_example_count=2,
        secret_example_count=4,
        test_example_count=4,
        cheater_example_count=4,
        min_collection_size=20,
        max_collection_size=30,
    )

    split_class_directories(settings, 0, output)

    assert len(list((output / "training").iterdir())) == 10
    assert sorted(path.name for path in output.rglob("*.png")) == sorted(
        path.name for path in source.rglob("*.png")
    )
    assert json.loads((output / SIZES_FILE_NAME).read_text()) == {
        path.name: len(list(path.rglob("*.png"))) for path in (output / "collections").iterdir()
    }
