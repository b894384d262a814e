"""Splits a directory of classes into the directories that `dataset.is_split` expects."""

import json
import os
import shutil
from pathlib import Path

import numpy as np

from mirelay.operator.genesis.defaults import list_class_names
from mirelay.simulation.data.files import SIZES_FILE_NAME, get_dataset_path
from mirelay.simulation.data.settings import DatasetSettings
from mirelay.simulation.data.split import split_dataset
from mirelay.tasks.photos.dataset import LabelledPhotoDataset
from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.options import PhotoClassOptions


def split_class_directories(settings: DatasetSettings, seed: int, output_directory: Path) -> None:
    """Each contributor then indexes a directory of its own, with the network's unadapted task."""
    source = get_dataset_path(settings)
    options = PhotoClassOptions(class_names=tuple(list_class_names(source)), preset="tiny")
    index = update_index(source, options)
    labels = np.array(index.labels, np.int64)
    dataset = LabelledPhotoDataset(index.photo_hashes, labels, index.read_pixels)
    split = split_dataset(dataset, settings, seed)
    subsets = {name: getattr(split, name) for name in ("secret", "test")}
    # The training set defines the network's classes, so it takes a photo of each that it lacks.
    contributed = np.concatenate(split.collections)
    class_labels, first_indices = np.unique(labels[contributed], return_index=True)
    moved = contributed[first_indices[~np.isin(class_labels, labels[split.training])]]
    collections = [item[~np.isin(item, moved)] for item in split.collections]
    subsets |= {"training": np.concatenate([split.training, moved]), "cheaters": split.cheater}
    subsets |= {f"collections/{number}": item for number, item in enumerate(collections)}
    for name, indices in subsets.items():
        for path in (os.fsdecode(index.paths[item]) for item in indices):
            (destination := output_directory / name / path).parent.mkdir(
                parents=True, exist_ok=True
            )
            shutil.copyfile(source / path, destination)
    sizes = {str(number): len(item) for number, item in enumerate(collections)}
    (output_directory / SIZES_FILE_NAME).write_text(json.dumps(sizes))
