"""Finds the secret dataset that the ledger commits to. This module does not import torch."""

import glob
import tempfile
from contextlib import suppress
from pathlib import Path

from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.data.packs import convert_write_error
from mirelay.tasks.task import Dataset, Task
from mirelay.tasks.text.formats import EARLIER_FORMATS, TextFormat, use_text_format


def get_rotated_path(configured_path: Path, secret_data_hash: str) -> Path:
    """Each dataset has its own path, so a rotation never changes files that a job is reading."""
    return configured_path.with_stem(f"{configured_path.stem}-{secret_data_hash[:16]}")


def has_rotated_data(configured_path: Path) -> bool:
    return any(
        configured_path.parent.glob(f"{glob.escape(configured_path.stem)}-{'[0-9a-f]' * 16}*")
    )


def repack_secret_data(
    task: Task, source: Path, pack_path: Path, expected_hash: str
) -> Dataset | None:
    """An earlier release selected other photos of a directory, which may have `expected_hash`."""
    for name in (f"pack_format{number}_dataset" for number in (2, 1)):
        if source.is_dir() and (write_pack := getattr(task, name, None)):
            with suppress(ValueError):  # That selection is empty or invalid.
                with convert_write_error(pack_path):
                    write_pack(source, pack_path)
                if (dataset := task.load_dataset(pack_path)).compute_fingerprint() == expected_hash:
                    return dataset
    return None


def load_earlier_text(
    task: Task, source: Path, expected_hash: str
) -> tuple[Dataset, TextFormat] | None:
    """Return `source` in the earlier format that gives it `expected_hash`, if there is one."""
    for text_format in EARLIER_FORMATS:
        # A custom task can raise any type if that format selects no file, or an invalid one.
        with use_text_format(text_format) as scope, suppress(Exception):
            if (dataset := task.load_dataset(source)).compute_fingerprint() == expected_hash:
                return dataset, text_format
        if not scope.has_filtered_text:
            break
    return None


def load_secret_data(task: Task, configured_path: Path, secret_data_hash: str) -> Dataset:
    """Return the dataset with that hash, or raise `ConfigError` with the path that it needs."""
    rotated_path = get_rotated_path(configured_path, secret_data_hash)
    # `rotate-secret` cannot know the suffix that a validator on another machine has configured.
    other_paths = sorted(rotated_path.parent.glob(f"{glob.escape(rotated_path.stem)}*"))
    path = rotated_path if rotated_path.exists() else next(iter(other_paths), configured_path)
    try:
        dataset = task.load_dataset(path)
        fingerprint = dataset.compute_fingerprint()
    except Exception as error:  # noqa: BLE001  A partial copy can raise any type.
        problem = f"is invalid ({error})"
    else:
        if fingerprint == secret_data_hash:
            return dataset
        problem = f"has hash {fingerprint}"
    if earlier := load_earlier_text(task, path, secret_data_hash):
        return earlier[0]
    try:
        if path.is_dir():
            with tempfile.TemporaryDirectory() as name:
                if repacked := repack_secret_data(task, path, Path(name, "pack"), secret_data_hash):
                    return repacked
    except OSError as error:
        raise ConfigError(
            f"secret_data {path} {problem}. An earlier release's selection of its files may have "
            f"the ledger's hash {secret_data_hash}, but packing it for that check failed: {error}. "
            f"Remove that cause, or copy the ledger's dataset to {rotated_path}."
        ) from error
    raise ConfigError(
        f"secret_data {path} {problem}, but the ledger commits to {secret_data_hash}. "
        f"Copy that dataset to {rotated_path}. If a restore has lost a rotation, repeat it instead."
    )
