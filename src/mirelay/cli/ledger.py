"""`mirelay ledger`: export the ledger, audit an export offline, and accept a restore."""

from pathlib import Path
from typing import BinaryIO

import click

from mirelay.cli.client_options import (
    confirm_export_view,
    create_output_option,
    create_reading_client,
    directory_option,
    invite_option,
)
from mirelay.cli.common import json_option, print_result, run_command
from mirelay.cli.restore_text import print_restore
from mirelay.client.exports import export_ledger
from mirelay.contributor.restores import accept_restore
from mirelay.contributor.state import StateDirectory
from mirelay.ledger.verification import verify_ledger
from mirelay.protocol.api import Head


@click.group()
def ledger() -> None:
    """Export the ledger, and verify it offline."""


@ledger.command("export", params=[create_output_option("ledger.jsonl")])
@invite_option
@directory_option
@json_option
def export_entries(
    output: Path, invite: str | None, directory: StateDirectory, as_json: bool
) -> None:
    """Download every entry up to a signed head, as JSON lines."""

    async def download_ledger() -> tuple[str | None, Head]:
        async with create_reading_client(directory, invite) as client:
            return await confirm_export_view(client, invite), await export_ledger(client, output)

    view_error, head = run_command(download_ledger())
    text = f"Wrote {head.ledger_index} entries, up to version {head.version}, to {output}."
    print_result(head, as_json, text)
    if view_error:
        raise click.ClickException(view_error)


@ledger.command("accept-restore")
@directory_option
@json_option
def accept_restored_ledger(directory: StateDirectory, as_json: bool) -> None:
    """Continue on a ledger that has lost entries which this directory saw."""
    advice = (
        "`mirelay status` shows the balance and the turns that remain. A lost withdrawal has "
        "returned to the balance, but if it was paid, those credits are not paid again."
    )
    print_restore(run_command(accept_restore(directory)), as_json, advice)


@ledger.command("verify")
@click.argument("file", type=click.File("rb"))
@click.option(
    "--resume",
    "progress_directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Store the verified position in this directory, and continue from the one that it has.",
)
@json_option
def verify_entries(file: BinaryIO, progress_directory: Path | None, as_json: bool) -> None:
    """Check the hashes, signatures, rules and balances of FILE, without a network."""
    if progress_directory is None:
        summary = verify_ledger(file)
    else:
        from mirelay.operator.monitoring.ledger_audit import verify_new_entries  # Imports RocksDB.

        summary = verify_new_entries(file, progress_directory)
    text = (
        f"Valid: {summary.entry_count} entries, {summary.turn_count} turns, version "
        f"{summary.version}, and all {summary.books.funded} funded credits are accounted for.\n"
        f"Network id: {summary.network_id}"
    )
    if count := summary.retired_entry_count:
        text += (
            f"\n{count} entries have retired rules. Only their own release can recompute the "
            "size of their fees."
        )
    print_result(summary, as_json, text)
