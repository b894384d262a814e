import numpy as np

from mirelay.tasks.photos.dataset import PhotoDataset, write_pack
from mirelay.tasks.photos.options import PhotoClassOptions
from tests.tasks.backbone_models import CLASS_NAMES

OPTIONS = {"class_names": CLASS_NAMES, "image_size": 8}


def create_examples(seed, count):
    """The label is the brightest color channel."""
    generator = np.random.default_rng(seed)
    colors = generator.integers(192, size=(count, 1, 1, 3))
    images = colors + generator.integers(64, size=(count, 8, 8, 3))
    return images.astype(np.uint8), colors.argmax(axis=3).flatten()


def write_examples(path, seed, count):
    images, labels = create_examples(seed, count)
    options = PhotoClassOptions(**OPTIONS, patch_size=4)
    write_pack(PhotoDataset([], labels, images.__getitem__), options, path)
    return path
