"""Checks a secret dataset with the validators' code, before the ledger commits to its hash.

Importing this module imports torch.
"""

from pathlib import Path
from typing import NamedTuple

from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset
from mirelay.validation.output_cache import MIN_SECRET_EXAMPLE_COUNT, HashedWeights, OutputCache
from mirelay.weights.model_weights import Weights


class CheckedSecret(NamedTuple):
    dataset: Dataset
    secret_data_hash: str


def load_secret_file(
    runner: ModelRunner, weights: Weights, path: Path, expected_hash: str | None = None
) -> CheckedSecret:
    """Load, hash and evaluate `path`, or raise `ConfigError`.

    Pass the file that validators receive, with its final suffix, because a task may depend on it.
    """
    try:
        dataset = runner.task.load_dataset(path)
        secret_data_hash = dataset.compute_fingerprint()
    except Exception as error:  # A custom task can raise any type.
        raise ConfigError(f"secret_data {path} is invalid: {error}") from error
    if expected_hash not in (None, secret_data_hash):
        raise ConfigError(
            f"secret_data {path} has hash {secret_data_hash}, but the ledger commits to "
            f"{expected_hash}."
        )
    check_secret_losses(runner, weights, dataset)
    return CheckedSecret(dataset, secret_data_hash)


def check_secret_losses(runner: ModelRunner, weights: Weights, dataset: Dataset) -> None:
    """Require a finite loss and gradient of `weights` on every example that validators read."""
    version, offsets = HashedWeights("checked", weights), range(MIN_SECRET_EXAMPLE_COUNT)
    try:
        cache = OutputCache(runner, dataset, seed=0)
        outputs = cache.compute_outputs(version, offsets)
        cache.get_groups(offsets)
    except Exception as error:  # A custom task can raise any type.
        raise ConfigError(
            f"Validators cannot evaluate secret_data: {type(error).__name__}: {error}"
        ) from error
    if count := sum(int((~item.is_finite).sum()) for item in outputs):
        raise ConfigError(
            f"The loss is not finite on {count} of the {len(offsets)} examples that validators "
            "read from secret_data. Remove the examples that contain NaN or infinity."
        )
