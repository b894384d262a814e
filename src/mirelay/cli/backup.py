"""The `backup` commands, for operators."""

from pathlib import Path

import click
from rich.filesize import decimal as format_size

from mirelay.cli.common import json_option, print_result
from mirelay.cli.reissued_keys import keep_keys_option, require_reissued_keys
from mirelay.operator.recovery.backup import (
    BackupSummary,
    create_backup,
    restore_backup,
    verify_backup,
)
from mirelay.operator.recovery.backup_source import create_confirmed_backup
from mirelay.protocol.config_files import load_config
from mirelay.protocol.node_config import ReplicaConfig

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
@click.option(
    "--offline",
    "is_offline",
    is_flag=True,
    help="Ask no replica. The backup may then lack committed entries.",
)
@click.option(
    "--check-all", "is_full_check", is_flag=True, help="Verify all of a large backup, not a sample."
)
@json_option
def create_replica_backup(
    config: Path, directory: Path, is_offline: bool, is_full_check: bool, as_json: bool
) -> None:
    """Back up the running replica CONFIG. An existing DIRECTORY is updated.

    The exit code is 1 unless a majority of the replicas confirms that the backup is current.
    """
    create = create_backup if is_offline else create_confirmed_backup
    summary = create(load_config(config, ReplicaConfig), directory, is_full_check=is_full_check)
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
@keep_keys_option
@json_option
def restore_replica_backup(
    directory: Path, config: Path, should_keep_keys: bool, as_json: bool
) -> None:
    """Copy the backup in DIRECTORY to the empty data directory of the replica CONFIG."""
    replica_config = load_config(config, ReplicaConfig)
    if not should_keep_keys:
        require_reissued_keys(replica_config, directory)
    _print_summary("Restored", restore_backup(directory, replica_config), as_json)


def _print_summary(action: str, summary: BackupSummary, as_json: bool) -> None:
    text = (
        f"{action} {summary.last_index} entries and {summary.blob_count} blobs "
        f"({format_size(summary.blob_bytes)}); {summary.copied_blob_count} blobs were copied."
    )
    print_result(summary, as_json, text)
