"""Checks a secret dataset with the validators' code, before the ledger commits to its hash.

Importing this module imports torch.
"""

import math
from pathlib import Path
from typing import NamedTuple

import numpy as np

from mirelay.operator.configuration.node_files import copy_private_data
from mirelay.operator.genesis.staging import pack_directory
from mirelay.protocol.config_files import ConfigError
from mirelay.storage.directories import create_temporary_directory
from mirelay.tasks.compute.backend_selection import compute_practice_loss
from mirelay.tasks.task import Dataset, GroupedDataset, Indices, Task
from mirelay.tasks.text.formats import use_text_format
from mirelay.tasks.training.quality import measure_quality
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.secret_sample import (
    MIN_SECRET_EXAMPLE_COUNT,
)
from mirelay.validator.secret_data import load_earlier_text, repack_secret_data
from mirelay.weights.model_weights import Weights

_MAX_CHECKED_EXAMPLE_COUNT = 8192


class NonFiniteLossError(ConfigError):
    """The cause is the dataset, or weights whose running statistics are not trained yet."""


class CheckedSecret(NamedTuple):
    dataset: Dataset
    secret_data_hash: str


def load_secret_file(
    runner: ModelRunner,
    weights: Weights,
    path: Path,
    expected_hash: str | None = None,
    temporary_parent: Path | None = None,
) -> CheckedSecret:
    """Load, hash and evaluate `path`, or raise `ConfigError`.

    Pass the file that validators receive, with its final suffix, because a task may depend on it.
    """
    try:
        secret = _load_secret(runner.task, path, expected_hash)
    except ConfigError as error:
        if expected_hash and (earlier := load_earlier_text(runner.task, path, expected_hash)):
            secret = CheckedSecret(earlier[0], expected_hash)
        else:
            with create_temporary_directory(temporary_parent or path.parent) as directory:
                secret = _repack_secret(runner.task, path, directory / "pack", error, expected_hash)
    check_secret_losses(runner, weights, secret.dataset)
    return secret


def stage_secret_file(task: Task, source: Path, directory: Path) -> Path:
    """Return a pack or a copy in `directory`, which later changes of `source` cannot affect."""
    if (path := pack_directory(task, source, directory / "secret_data")) == source:
        copy_private_data(source, path := directory / f"secret_data{source.suffix}")
    return path


def stage_committed_secret(task: Task, source: Path, directory: Path, expected_hash: str) -> Path:
    """Like `stage_secret_file`, but raise `ConfigError` unless the result has `expected_hash`."""
    try:
        _load_secret(
            task, path := stage_secret_file(task, source, directory), expected_hash, source
        )
    except ValueError as error:
        if (earlier := load_earlier_text(task, source, expected_hash)) is None:
            _repack_secret(task, source, path := directory / "secret_data", error, expected_hash)
        else:
            with use_text_format(earlier[1]):
                path = stage_secret_file(task, source, directory)
    return path


def _load_secret(
    task: Task, path: Path, expected_hash: str | None, source: Path | None = None
) -> CheckedSecret:
    """Errors name `source`, if `path` is a copy of it."""
    try:
        dataset = task.load_dataset(path)
        secret = CheckedSecret(dataset, dataset.compute_fingerprint())
    except Exception as error:  # A custom task can raise any type.
        raise ConfigError(f"secret_data {source or path} is invalid: {error}") from error
    if expected_hash not in (None, secret.secret_data_hash):
        raise ConfigError(
            f"secret_data {source or path} has hash {secret.secret_data_hash}, but the ledger "
            f"commits to {expected_hash}. Pass the newest secret-data file of a validator's "
            "directory."
        )
    return secret


def _repack_secret(
    task: Task, source: Path, pack_path: Path, error: ValueError, expected_hash: str | None
) -> CheckedSecret:
    if expected_hash and (dataset := repack_secret_data(task, source, pack_path, expected_hash)):
        return CheckedSecret(dataset, expected_hash)
    raise error


def list_checked_indices(dataset: Dataset) -> Indices:
    """Return all examples, or a sample that includes those of the published evaluation."""
    return np.random.default_rng(0).permutation(len(dataset))[:_MAX_CHECKED_EXAMPLE_COUNT]


def check_secret_losses(runner: ModelRunner, weights: Weights, dataset: Dataset) -> None:
    """Require enough examples, and a finite loss of `weights` on each."""
    if len(dataset) < MIN_SECRET_EXAMPLE_COUNT:
        raise ConfigError(
            f"secret_data has {len(dataset)} examples, expected at least {MIN_SECRET_EXAMPLE_COUNT}"
        )
    try:
        losses = runner.compute_losses(weights, dataset, indices := list_checked_indices(dataset))
        measure_quality(runner, weights, dataset, indices[: runner.task.recipe.batch_size])
        if isinstance(dataset, GroupedDataset):
            dataset.get_groups(indices)
        practice_loss = compute_practice_loss(runner, weights, dataset)
    except Exception as error:  # A custom task can raise any type.
        raise ConfigError(
            f"Validators cannot evaluate secret_data: {type(error).__name__}: {error}"
        ) from error
    if (count := np.count_nonzero(~np.isfinite(losses))) or not math.isfinite(practice_loss):
        raise NonFiniteLossError(
            f"The loss is not finite on {max(count, 1)} of the {len(indices)} examples of "
            "secret_data that were checked. Remove the examples that contain NaN or infinity."
        )
