"""The check of every command that can lose the entries which revoked keys."""

import time
from pathlib import Path

import click

from mirelay.operator.recovery.backup_log import has_logged_generation
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.disk.data_directory import DataDirectory

_MAX_KEY_AGE_S = 24 * 3600

keep_keys_option = click.option(
    "--keep-keys",
    "should_keep_keys",
    is_flag=True,
    help="Do not require `mirelay network reissue-keys`. Every key that a lost entry revoked "
    "becomes valid again.",
)


def require_reissued_keys(config: ReplicaConfig, source_directory: Path) -> None:
    """`source_directory` has the log that the recovery continues."""
    epoch = config.key_epoch or 0
    if time.time() - epoch > _MAX_KEY_AGE_S:
        problem = "were not reissued in the last 24 hours"
    elif has_logged_generation(DataDirectory(source_directory).log_path, epoch):
        problem = "have served an earlier recovery"
    else:
        return
    raise click.ClickException(
        f"Lost entries may have revoked keys, and those of replica {config.index} {problem}. Stop "
        "all replicas and validators, and run `mirelay network reissue-keys` first. If other "
        "replicas still have the ledger, add --keep-keys."
    )
