"""Options and output that the `network` commands share."""

from collections.abc import Callable
from pathlib import Path

import click
from msgspec import Struct

from mirelay.cli.common import print_result
from mirelay.operator.administration import find_differences
from mirelay.protocol.records import Receipt
from mirelay.protocol.types import MAX_INTEGER

POSITIVE_INTEGER = click.IntRange(1, MAX_INTEGER)

directory_option = click.option(
    "-d",
    "--directory",
    type=click.Path(file_okay=False, path_type=Path),
    default="network",
    show_default=True,
    envvar="MIRELAY_NETWORK_DIRECTORY",
    show_envvar=True,
    help="The network's directory.",
)
explanation_option = click.option(
    "--explanation", required=True, help="Public. Recorded in the ledger."
)


def create_progress_reporter(label: str) -> Callable[[float], None]:
    """Return a callback that prints the finished share to standard error, in steps of 5%."""
    printed_share = -1.0

    def report_progress(share: float) -> None:
        nonlocal printed_share
        if share >= printed_share + 0.05:
            click.echo(f"{label}: {share:.0%}", err=True)
            printed_share = share

    return report_progress


def print_receipt(action: str, receipt: Receipt, as_json: bool, *lines: str) -> None:
    text = "\n".join([f"{action} at ledger index {receipt.ledger_index}.", *lines])
    print_result(receipt, as_json, text)


def parse_assignments(assignments: tuple[str, ...]) -> dict[str, str]:
    values: dict[str, str] = {}
    for assignment in assignments:
        key, separator, value = map(str.strip, assignment.partition("="))
        if not separator or key in values:
            raise click.UsageError(f"Expected KEY=VALUE, once for each key, got {assignment!r}.")
        values[key] = value
    return values


def format_change(
    previous: Struct, current: Struct, revision: int, receipt: Receipt | None
) -> list[str]:
    if receipt is None:
        return [f"Revision {revision} already has these values."]
    differences = find_differences(previous, current)
    return [
        *(f"{key}: {old} -> {new}" for key, (old, new) in differences.items()),
        f"Recorded revision {revision} at ledger index {receipt.ledger_index}.",
    ]
