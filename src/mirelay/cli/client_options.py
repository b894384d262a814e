"""Options that select a state directory or a network."""

import contextlib
import os
from pathlib import Path

import click

from mirelay.client.confirmed_reads import OutdatedViewError, confirm_current_view
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.state import StateDirectory, get_default_directory
from mirelay.protocol.tokens import decode_invite

directory_option = click.option(
    "--directory",
    type=click.Path(file_okay=False, path_type=Path),
    default=get_default_directory,
    envvar="MIRELAY_DIRECTORY",
    show_default="the user's data directory",
    show_envvar=True,
    callback=lambda context, parameter, path: StateDirectory(path),
    help="The state directory, which holds the account key.",
)
invite_option = click.option(
    "--invite", help="Read from this network, instead of the one that `mirelay join` stored."
)


def create_output_option(default: str) -> click.Option:
    return click.Option(
        ["-o", "--output"],
        type=click.Path(dir_okay=False, path_type=Path),
        default=default,
        show_default=True,
        callback=check_output_path,
        help="The file to write.",
    )


def check_output_path(
    context: click.Context, parameter: click.Parameter, path: Path | None
) -> Path | None:
    if path is not None and not path.parent.is_dir():
        raise click.BadParameter(f"The directory {path.parent} does not exist.")
    if path is not None and _is_standard_output(path):
        raise click.BadParameter(
            f"{path} is the standard output, which receives the summary. Name a file or a pipe."
        )
    return path


def _is_standard_output(path: Path) -> bool:
    with contextlib.suppress(OSError):
        return os.path.samestat(path.stat(), os.fstat(1)) and not path.samefile(os.devnull)
    return False


def create_reading_client(directory: StateDirectory, invite: str | None) -> NetworkClient:
    if invite is not None:
        return NetworkClient(decode_invite(invite))
    if directory.find_invite() is None:
        raise click.UsageError("Pass --invite, or run `mirelay join INVITE` first.")
    return directory.create_client()


async def confirm_export_view(client: NetworkClient, invite: str | None) -> str | None:
    """Return why the export may be outdated, which the command reports after its output."""
    try:
        await confirm_current_view(client)
    except OutdatedViewError as error:
        if invite is None:
            return str(error)
        raise OutdatedViewError(
            f"{error} To export them anyway, run `mirelay join INVITE` and omit --invite: "
            "only a state directory keeps versions from going backward."
        ) from error
    return None
