"""A secret directory still gives the photos to whose hash an earlier network committed."""

import json

import numpy as np
from PIL import Image

from mirelay.tasks.photos.color_spaces import list_conversions
from mirelay.tasks.registry import load_task
from tests.support.tasks.photo_metadata import VARIANTS
from tests.tasks.photo_files import create_image


def write_directory(directory):
    (directory / "cat").mkdir(parents=True)
    (directory / "class-dog").mkdir()
    names = ["cat/a.png", "cat/hidden.bmp", "cat/b (1)-edited.png", "class-dog/c.png"]
    for seed, name in enumerate(names):
        create_image(seed).save(directory / name)
    create_image(0).resize((40, 40)).save(directory / "cat/unused.tif", big_tiff=True)
    create_image(0).save(directory / "cat/copy.jpg", quality=95)
    Image.fromarray(list_conversions(np.asarray(create_image(1)))[1]).save(directory / "cat/p3.png")
    (directory / "cat/.hidden").write_text("hidden.bmp")
    (directory / "cat/b (1).png.json").write_text(json.dumps({"trashed": True}))
    for seed, (name, (_, save_variant)) in enumerate(VARIANTS.items(), 10):
        save_variant(create_image(seed), directory / "cat" / name)


def test_earlier_selection_is_reproduced(tmp_path):
    write_directory(tmp_path / "photos")
    task = load_task("photo-classes", {"preset": "micro", "class_names": ["cat", "dog"]})
    task.pack_format2_dataset(tmp_path / "photos", tmp_path / "pack")
    # One of a.png and its copy, hidden.bmp, p3.png and the edited photo.
    assert task.load_dataset(tmp_path / "pack").labels.tolist() == [0] * 4
