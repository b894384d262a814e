"""The `network` commands that change the replicas and validators, and their keys and data."""

import shlex
from collections.abc import Awaitable
from datetime import UTC, datetime, timedelta
from pathlib import Path

import click
import msgspec

from mirelay.cli.common import exclusive_json_option, print_result, run_command
from mirelay.cli.network.options import (
    Output,
    create_operator_command,
    directory_option,
)
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import CONFIG_FILE, SIGNING_KEY_FILE
from mirelay.operator.configuration.specification import MAX_CERTIFICATE_DAYS, ReplicaSpecification
from mirelay.operator.members import Addition, add_replica, add_validator, remove_member
from mirelay.operator.recovery.replacement import replace_replica, replace_validator
from mirelay.protocol.network import Member, Role
from mirelay.protocol.tls import get_expiry_s, renew_certificate
from mirelay.storage.files import write_file_atomically

_output_option = click.option(
    "-o",
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help="The new machine's directory. It must be missing or empty.",
)
_secret_data_option = click.option(
    "--secret-data",
    type=click.Path(exists=True, path_type=Path),
    required=True,
    help="The network's secret data, which is copied to the new directory.",
)


@create_operator_command("renew")
@click.argument("certificate", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option(
    "--days",
    type=click.IntRange(1, MAX_CERTIFICATE_DAYS),
    help="Default: the specification's certificate_days, or no expiry without it.",
)
def renew_node_certificate(operator: Operator, certificate: Path, days: int | None) -> Output:
    """Replace the file CERTIFICATE, even if it has expired. It works offline, and moves no key."""
    lifetime = timedelta(days=days) if days else operator.config.certificate_lifetime
    try:
        renewed = renew_certificate(operator.load_authority(), certificate.read_bytes(), lifetime)
    except ValueError as error:
        raise click.ClickException(f"Cannot renew {certificate}: {error}") from error
    write_file_atomically(certificate, renewed)
    expiry = datetime.fromtimestamp(get_expiry_s(renewed), UTC)
    text = f"{certificate} is valid until {expiry:%Y-%m-%d}. Install it, and restart its process."
    return {"expiry": expiry}, [text]


@create_operator_command("reissue-keys")
def reissue_keys(operator: Operator) -> Output:
    """Before a restore, replace the keys of all replicas and validators, which must be stopped.

    It works offline, on the directories replica-N and validator-N of the network's directory.
    """
    members = operator.reissue_keys()
    return {"members": list(members.values())}, [
        *(
            f"{path.parent} has generation {member.generation}"
            + (f", and the address {member.url}." if member.url else ".")
            for path, member in members.items()
        ),
        "Copy each directory, without data/, to its machine. Restore the backup, start all "
        "replicas, run `mirelay network accept-restore` here, and start the validators. "
        "Any other validator needs `mirelay network replace validator`.",
    ]


@click.command("rotate-secret")
@click.argument("secret_data", type=click.Path(exists=True, path_type=Path))
@click.option(
    "--append",
    "is_extension",
    is_flag=True,
    help="SECRET_DATA has the current examples and further ones. It is no remedy for a leak.",
)
@directory_option
@exclusive_json_option
def rotate_secret(secret_data: Path, is_extension: bool, directory: Path, as_json: bool) -> None:
    """Switch the validators to the new secret dataset SECRET_DATA, without a restart."""
    # Imported here, because they load torch and the tasks.
    from mirelay.cli.indexing import index_with_progress
    from mirelay.operator.secret_data.rotation import rotate_secret_data

    rotation = run_command(
        rotate_secret_data(
            directory, secret_data, is_extension=is_extension, report_data=index_with_progress
        )
    )
    lines = [
        f"The ledger commits to the secret dataset {rotation.secret_data_hash}.",
        *(f"Copied it to {path}" for path in rotation.copied_paths),
        f"A validator on another machine takes no jobs until it has {rotation.file_name} beside "
        "its current dataset.",
    ]
    print_result(rotation, as_json, "\n".join(lines))


@create_operator_command("replica")
@click.argument("index", type=click.IntRange(0))
@_output_option
@click.option("--host", help="The new DNS name or IP address. Default: unchanged.")
@click.option("--bind-host", help="The interface to listen on. Default: the host.")
@click.option("--port", type=click.IntRange(1, 65535), help="Default: unchanged.")
@click.option("--internal-port", type=click.IntRange(1, 65535), help="Default: unchanged.")
async def replace_replica_machine(
    operator: Operator, index: int, output_directory: Path, **address: object
) -> Output:
    """Replace replica INDEX by one with new keys, which copies the data from its peers."""
    fields = {name: value for name, value in address.items() if value is not None}
    replacement = replace_replica(operator, index, output_directory, fields)
    return await _describe_replacement(replacement, output_directory)


@create_operator_command("validator")
@click.argument("index", type=click.IntRange(0))
@_output_option
@_secret_data_option
async def replace_validator_machine(
    operator: Operator, index: int, output_directory: Path, secret_data: Path
) -> Output:
    """Replace validator INDEX by one with new keys."""
    replacement = replace_validator(operator, index, output_directory, secret_data)
    return await _describe_replacement(replacement, output_directory)


@click.group("replace", commands=[replace_replica_machine, replace_validator_machine])
def replace_member() -> None:
    """Replace a machine, and revoke its keys. After an interruption, repeat the command."""


async def _describe_replacement(replacement: Awaitable[Member], output_directory: Path) -> Output:
    had_key = (output_directory / SIGNING_KEY_FILE).exists()
    member = await replacement
    command = ["mirelay", member.role.value, str(output_directory / CONFIG_FILE)]
    text = (
        f"Replaced {member.role} {member.index} by generation {member.generation}. Start it:\n"
        f"  {shlex.join(command)}"
    )
    if had_key:
        text = (
            f"Completed the interrupted replacement of {member.role} {member.index}. The keys in "
            f"{output_directory} are generation {member.generation}, and stay valid. To revoke "
            "them, repeat the command with another --output."
        )
    return {"member": member, "command": command}, [text]


@create_operator_command("replica")
@click.option("--host", required=True, help="Its DNS name or IP address.")
@click.option("--bind-host", help="The interface to listen on. Default: the host.")
@click.option("--port", type=click.IntRange(1, 65535), default=7400)
@click.option("--internal-port", type=click.IntRange(1, 65535), default=7500)
async def add_replica_machine(operator: Operator, **address: object) -> Output:
    """Add a replica, which votes once it runs and has copied the ledger and the weights."""
    addition = await add_replica(operator, msgspec.convert(address, ReplicaSpecification))
    note = "It votes once `mirelay network status` exits with 0. Then take a backup."
    return _describe_addition(addition, note)


@create_operator_command("validator")
@_secret_data_option
async def add_validator_machine(operator: Operator, secret_data: Path) -> Output:
    """Add a validator."""
    return _describe_addition(await add_validator(operator, secret_data))


@click.group("add", commands=[add_replica_machine, add_validator_machine])
def add_member() -> None:
    """Add a machine to the running network. After an interruption, repeat the command."""


def _describe_addition(addition: Addition, *notes: str) -> Output:
    member, directory = addition
    command = ["mirelay", member.role.value, str(directory / CONFIG_FILE)]
    text = (
        f"The network has {member.role} {member.index}. Copy {directory} to its machine, and start "
        f"it:\n  {shlex.join(command)}"
    )
    return {"member": member, "directory": str(directory), "command": command}, [text, *notes]


@create_operator_command("remove")
@click.argument("role", type=click.Choice([item.value for item in Role], case_sensitive=False))
@click.argument("index", type=click.IntRange(0))
async def remove_machine(operator: Operator, role: str, index: int) -> Output:
    """Remove replica or validator INDEX, and revoke its keys. Its process then exits."""
    await remove_member(operator, Role(role), index)
    lines = [
        f"Removed {role} {index}. Disable its service, and keep your {role}-{index}/, which the "
        "recovery of an earlier backup needs."
    ]
    if role == Role.REPLICA:
        lines.append("Earlier links work while one of their replicas remains.")
    return {"role": role, "index": index}, lines


COMMANDS = (
    renew_node_certificate,
    reissue_keys,
    rotate_secret,
    add_member,
    replace_member,
    remove_machine,
)
