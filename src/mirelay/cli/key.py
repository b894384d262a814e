"""`mirelay key`: back up an account, and restore it on another machine."""

import os
import sys
from pathlib import Path
from typing import BinaryIO

import click

from mirelay.cli.client_options import directory_option
from mirelay.cli.common import json_option, print_result
from mirelay.contributor.key_backup import MAX_BACKUP_BYTES, decode_backup, encode_backup
from mirelay.contributor.moved_records import describe_required_records
from mirelay.contributor.state import StateDirectory
from mirelay.storage.files import write_file_atomically

_PASSPHRASE_VARIABLE = "MIRELAY_PASSPHRASE"


def _read_passphrase(*, is_new: bool = False) -> str:
    if passphrase := os.environ.get(_PASSPHRASE_VARIABLE):
        return passphrase
    if not sys.stdin.isatty():
        raise click.ClickException(
            "The key backup needs a passphrase, and standard input is not a terminal. Set "
            f"{_PASSPHRASE_VARIABLE}{', or add --unencrypted' * is_new}."
        )
    return str(click.prompt("Passphrase", hide_input=True, confirmation_prompt=is_new, err=True))


@click.group()
def key() -> None:
    """Back up and restore the account's key."""


@key.command("backup")
@click.option(
    "-o",
    "--output",
    type=click.Path(dir_okay=False, path_type=Path),
    help="A new file to write, which only you can read. Default: print the text.",
)
@click.option(
    "--unencrypted", "is_unencrypted", is_flag=True, help="Whoever reads the text has the key."
)
@directory_option
def back_up_key(output: Path | None, is_unencrypted: bool, directory: StateDirectory) -> None:
    """Write the key and the invite as text, encrypted with a passphrase that you choose.

    Without a terminal, set MIRELAY_PASSPHRASE. Nobody can recover a forgotten passphrase.
    """
    invite, signing_key = directory.load_current_invite(), directory.load_key()
    if output and os.path.lexists(output):
        raise click.ClickException(f"{output} exists, and may hold another key. Use a new name.")
    if output and not output.parent.is_dir():
        raise click.ClickException(f"The directory {output.parent} does not exist.")
    passphrase = None if is_unencrypted else _read_passphrase(is_new=True)
    text = encode_backup(signing_key, invite, passphrase)
    if output is None:
        click.echo(text, nl=False)
        return
    write_file_atomically(output, text.encode(), mode=0o600)
    advice = "Keep it secret" if is_unencrypted else "Do not lose the passphrase"
    click.echo(f"Wrote {output}. {advice}, and keep a copy off this machine.")


@key.command("restore")
@click.argument("file", type=click.File("rb"))
@click.option(
    "--new-data",
    is_flag=True,
    help="Contribute without the old machine's records of used and excluded examples, or with "
    "only those that you have copied.",
)
@directory_option
@json_option
def restore_key(file: BinaryIO, new_data: bool, directory: StateDirectory, as_json: bool) -> None:
    """Restore the account in FILE. With - as FILE, paste the text and press Ctrl-D.

    Without a terminal, an encrypted backup needs MIRELAY_PASSPHRASE.
    """
    signing_key, invite = decode_backup(file.read(MAX_BACKUP_BYTES + 1), _read_passphrase)
    damaged_path = directory.restore_key(signing_key, invite)
    lines = [f"Restored account {signing_key.public_key}."]
    if damaged_path is not None:
        lines.append(f"The damaged key file is kept as {damaged_path}.")
    if new_data:
        write_file_atomically(directory.new_data_marker_path, b"")
        directory.restore_marker_path.unlink(missing_ok=True)
        directory.nonce_key_path.unlink(missing_ok=True)  # A copy then counts as another machine.
        directory.load_or_create_nonce_key()
    elif directory.restore_marker_path.exists():
        advice = describe_required_records(directory)
        lines.append(f"The backup has no used examples or exclusions. {advice}")
    result = {"account_id": signing_key.public_key, "damaged_key_path": damaged_path}
    print_result(result, as_json, "\n".join(lines))
