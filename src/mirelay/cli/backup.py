"""The `backup` commands, for operators."""

import logging
from pathlib import Path

import click
from rich.filesize import decimal as format_size

from mirelay.cli.common import json_option, print_result
from mirelay.operator.backup import (
    BackupError,
    BackupSummary,
    restore_backup,
    verify_backup,
)
from mirelay.operator.backup_source import create_checked_backup
from mirelay.protocol.config_files import load_config
from mirelay.protocol.node_config import ReplicaConfig

_logger = logging.getLogger(__name__)

_config_argument = click.argument(
    "config", type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
_directory_argument = click.argument("directory", type=click.Path(file_okay=False, path_type=Path))


@click.group()
def backup() -> None:
    """Back up a replica's ledger and weights, and restore them."""


@backup.command("create")
@_config_argument
@_directory_argument
@json_option
def create_replica_backup(config: Path, directory: Path, as_json: bool) -> None:
    """Back up the replica CONFIG, which may be running. An existing DIRECTORY is updated."""
    replica_config = load_config(config, ReplicaConfig)
    summary, problem = create_checked_backup(replica_config, directory)
    if problem is not None:
        text = (
            f"Replica {replica_config.index} {problem.description}. {directory} has its "
            f"{summary.last_index} entries, but may lack committed ones. Check `mirelay network "
            "status`, and back up a current replica."
        )
        if problem.is_permanent:
            raise BackupError(text)
        _logger.warning("%s", text)
    _print_summary("Backed up", summary, as_json)


@backup.command("verify")
@_directory_argument
@json_option
def verify_replica_backup(directory: Path, as_json: bool) -> None:
    """Check the log and every blob of the backup in DIRECTORY."""
    _print_summary("Verified", verify_backup(directory), as_json)


@backup.command("restore")
@_directory_argument
@_config_argument
@json_option
def restore_replica_backup(directory: Path, config: Path, as_json: bool) -> None:
    """Copy the backup in DIRECTORY to the empty data directory of the replica CONFIG."""
    summary = restore_backup(directory, load_config(config, ReplicaConfig))
    _print_summary("Restored", summary, as_json)


def _print_summary(action: str, summary: BackupSummary, as_json: bool) -> None:
    text = (
        f"{action} {summary.last_index} entries and {summary.blob_count} blobs "
        f"({format_size(summary.blob_bytes)}); {summary.copied_blob_count} blobs were copied."
    )
    print_result(summary, as_json, text)
