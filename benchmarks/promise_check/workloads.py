"""The model that a run trains, and the datasets of its nodes."""

import json
import random
import shutil
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS

SCRIPTED_DATASET = "scripted"
# The weights exceed 1 MiB, from which a replica rebuilds them in a child process.
_TASK_OPTIONS = {**TINY_TASK_OPTIONS, "hidden_size": 576}
_SYNTHETIC_SPECIFICATION = """task = "synthetic-images"
turn_seconds = 1
step_count = 24
task_options = {{{options}}}
"""
_PRETRAINED_SPECIFICATION = """pretrained_model = "facebook/dinov2-small"
turn_seconds = 2
step_count = 1
initial_training_seconds = 10
task_options = {image_size = 28, trainable_modules = ["dinov2.encoder.layer.11.attention"]}
"""
_OPERATOR_PHOTO_COUNT = 1024  # For each of the training and the secret dataset.
COLLECTION_PHOTO_COUNT = 18_000


class SyntheticWorkload:
    status_timeout_s = 600  # The longest wait is that for enough versions to archive.
    specification = _SYNTHETIC_SPECIFICATION.format(
        options=", ".join(f"{key} = {value}" for key, value in _TASK_OPTIONS.items())
    )

    def get_dataset_path(self, directory: Path, name: str) -> Path:
        return directory / f"{name}.json"

    def write_datasets(self, directory: Path, contributor_names: Sequence[str]) -> None:
        datasets = [("training", 1, 200_000), ("secret", 2, 50_000), (SCRIPTED_DATASET, 3, 500_000)]
        datasets += [(name, seed, 5_000_000) for seed, name in enumerate(contributor_names, 10)]
        for name, seed, example_count in datasets:
            fields = {"format_version": 1, "seed": seed, "example_count": example_count}
            fields |= {"label_concentration": None, "label_noise": 0, "feature_shift": 0}
            self.get_dataset_path(directory, name).write_text(json.dumps(fields))


@dataclass(frozen=True)
class PretrainedWorkload:
    """Small images and one trained attention layer give many turns, with 85 MB of frozen blobs."""

    photo_directory: Path  # One subdirectory for each class.
    status_timeout_s = 1800
    specification = _PRETRAINED_SPECIFICATION

    def get_dataset_path(self, directory: Path, name: str) -> Path:
        return directory / "photos" / name

    def write_datasets(self, directory: Path, contributor_names: Sequence[str]) -> None:
        """The collections overlap, because a run uses more photos than a small dataset has."""
        # A scan of symbolic links is slow, and a hard link would change the status of an original.
        copy_directory = shutil.copytree(self.photo_directory, directory / "photos/all")
        paths, generator = sorted(copy_directory.glob("*/*")), random.Random(0)
        if len(paths) < (min_count := 2 * _OPERATOR_PHOTO_COUNT + COLLECTION_PHOTO_COUNT):
            raise ValueError(f"{self.photo_directory} needs {min_count} photos, has {len(paths)}.")
        generator.shuffle(paths)
        datasets = {
            name: [paths.pop() for _ in range(_OPERATOR_PHOTO_COUNT)]
            for name in ("training", "secret")
        }
        datasets[SCRIPTED_DATASET] = generator.sample(paths, 4 * _OPERATOR_PHOTO_COUNT)
        for name in contributor_names:
            datasets[name] = generator.sample(paths, COLLECTION_PHOTO_COUNT)
        for name, sources in datasets.items():
            for source in sources:
                class_directory = self.get_dataset_path(directory, name) / source.parent.name
                class_directory.mkdir(parents=True, exist_ok=True)
                (class_directory / source.name).hardlink_to(source)


Workload = SyntheticWorkload | PretrainedWorkload


def create_workload(photo_directory: Path | None) -> Workload:
    return PretrainedWorkload(photo_directory) if photo_directory else SyntheticWorkload()
