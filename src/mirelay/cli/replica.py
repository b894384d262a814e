"""The `replica` command."""

from pathlib import Path

import click

from mirelay.cli.common import run_command
from mirelay.protocol.node_config import ReplicaConfig, load_config
from mirelay.replica.server import run_replica


@click.command()
@click.argument("config", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option(
    "--trust-disk",
    "is_disk_trusted",
    is_flag=True,
    help="Vote with this disk without confirming that it is current. Use it for one start, and "
    "only if recovery is blocked by a machine that will never return. Risk: if this disk is old, "
    "restored or empty, acknowledged versions and payments can be lost and the ledger can fork.",
)
def replica(config: Path, is_disk_trusted: bool) -> None:
    """Run the replica that the file CONFIG describes, until SIGINT or SIGTERM."""
    run_command(run_replica(load_config(config, ReplicaConfig), is_disk_trusted=is_disk_trusted))
