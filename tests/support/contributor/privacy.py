import numpy as np
from msgspec.structs import replace

from mirelay.tasks.photos.dataset import PhotoDataset, write_pack
from mirelay.tasks.photos.options import PhotoOptions
from tests.tasks.photo_files import create_image

IMAGE_SIZE = 16
STEP_COUNT = 24
TASK_OPTIONS = {"preset": "test", "batch_size": 16, "epoch_count": 4}


def create_pixels(seed):
    return np.array(create_image(seed, (IMAGE_SIZE, IMAGE_SIZE)))


def adapt_to_photos(specification):
    paths, options = {}, PhotoOptions(**TASK_OPTIONS)
    seed_ranges = {
        "training_data": range(1000),
        "secret_data": range(1000, 5096),
    }
    for key, seeds in seed_ranges.items():
        paths[key] = getattr(specification, key).with_suffix(".safetensors")
        images = [create_pixels(seed) for seed in seeds]
        dataset = PhotoDataset([], np.zeros(len(images), np.int64), images.__getitem__)
        write_pack(dataset, options, paths[key])
    return replace(
        specification,
        task="masked-photos",
        task_options=TASK_OPTIONS,
        step_count=STEP_COUNT,
        **paths,
    )
