"""Options and output that the `network` commands share."""

import functools
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any

import click
from msgspec import Struct
from msgspec.structs import asdict

from mirelay.cli.common import exclusive_json_option, print_result, run_command
from mirelay.client.errors import NetworkUnavailableError
from mirelay.operator.administration import Change, Operator, find_differences
from mirelay.protocol.records import Receipt
from mirelay.protocol.types import MAX_INTEGER

Output = tuple[object, Sequence[str]]  # The value of `--json`, and the lines of text.
_Callback = Callable[..., Output | Coroutine[Any, Any, Output]]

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


def create_operator_command(name: str) -> Callable[[_Callback], click.Command]:
    """The decorated function receives the `Operator` of `--directory`, and may be a coroutine."""

    def create_command(callback: _Callback) -> click.Command:
        @functools.wraps(callback)
        def run_callback(directory: Path, as_json: bool, **arguments: object) -> None:
            operator = Operator.load(directory)
            output = callback(operator, **arguments)
            if not isinstance(output, tuple):
                output = run_command(_report_partial_commit(operator, output))
            result, lines = output
            print_result(result, as_json, "\n".join(lines))

        return exclusive_json_option(directory_option(click.command(name)(run_callback)))

    return create_command


async def _report_partial_commit(operator: Operator, command: Awaitable[Output]) -> Output:
    try:
        return await command
    except NetworkUnavailableError as error:
        if operator.last_receipt is None:
            raise
        raise NetworkUnavailableError(
            f"{str(error).rstrip('.')}. Before that, a request of this command was committed at "
            f"ledger index {operator.last_receipt.ledger_index}."
        ) from error


def describe_settings(settings: Struct) -> Output:
    return settings, [f"{key}: {value}" for key, value in asdict(settings).items()]


def describe_receipt(action: str, receipt: Receipt, *lines: str) -> Output:
    return receipt, [f"{action} at ledger index {receipt.ledger_index}.", *lines]


def parse_assignments(assignments: tuple[str, ...]) -> dict[str, str]:
    values: dict[str, str] = {}
    for assignment in assignments:
        key, separator, value = map(str.strip, assignment.partition("="))
        if not separator or key in values:
            raise click.UsageError(f"Expected KEY=VALUE, once for each key, got {assignment!r}.")
        values[key] = value
    return values


def describe_change(change: Change[Any]) -> Output:
    if change.receipt is None:
        return change, [f"Revision {change.revision} already has these values."]
    differences = find_differences(change.previous, change.current)
    return change, [
        *(f"{key}: {old} -> {new}" for key, (old, new) in differences.items()),
        f"Recorded revision {change.revision} at ledger index {change.receipt.ledger_index}.",
        *(f"Warning: {warning}" for warning in change.warnings),
    ]
