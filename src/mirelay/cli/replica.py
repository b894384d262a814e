"""The `replica` command."""

import gc
import logging
from pathlib import Path

import click

from mirelay.cli.common import run_command
from mirelay.cli.reissued_keys import keep_keys_option, require_reissued_keys
from mirelay.cli.service_logging import log_format_option, use_log_format
from mirelay.client.concurrency import run_until_first_exit
from mirelay.consensus.errors import (
    LogCorruptionError,
    LogFormatError,
    LogWriteError,
    RollbackError,
)
from mirelay.ledger.books import LedgerInvariantError
from mirelay.protocol.config_files import load_config
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.disk.snapshot_database import UnusableSnapshotError
from mirelay.replica.garbage_collection import collect_garbage_periodically
from mirelay.replica.server import run_replica
from mirelay.replica.transfer.receiver import RestartRequiredError

# With the default of 700, the objects of one entry survive several collections.
_GC_THRESHOLD = 20_000

_logger = logging.getLogger(__name__)


@click.command()
@click.argument("config", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option(
    "--accept-data-loss",
    "is_loss_accepted",
    is_flag=True,
    help="For one start: let the ledger continue although this log has lost committed entries "
    "that no other replica has.",
)
@keep_keys_option
@log_format_option
def replica(config: Path, is_loss_accepted: bool, should_keep_keys: bool, log_format: str) -> None:
    """Run the replica that the file CONFIG describes, until SIGINT or SIGTERM."""
    click.get_current_context().with_resource(use_log_format(log_format))
    settings = load_config(config, ReplicaConfig)
    if is_loss_accepted and not should_keep_keys:
        require_reissued_keys(settings, settings.data_directory)
    gc.set_threshold(_GC_THRESHOLD)
    gc.freeze()
    while True:
        try:
            server = run_replica(settings, is_loss_accepted=is_loss_accepted)
            run_command(run_until_first_exit(server, collect_garbage_periodically()))
            return
        except UnusableSnapshotError as error:
            _logger.warning("Starting again without the %s", error)
        except RestartRequiredError as error:
            _logger.info("Starting again, because %s.", error)
        except RollbackError as error:
            _logger.warning("Recovering from the other replicas, because %s", error)
        except (LedgerInvariantError, LogCorruptionError, LogFormatError, LogWriteError) as error:
            raise click.ClickException(str(error)) from error
        is_loss_accepted = False  # It applies to one start.
