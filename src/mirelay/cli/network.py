"""The `network` commands, for operators."""

import shlex
import sys
from pathlib import Path

import click

from mirelay.cli.common import json_option, print_result, run_command
from mirelay.cli.network_text import format_health
from mirelay.operator.administration import Operator
from mirelay.operator.health import fetch_network_health
from mirelay.operator.layout import CONFIG_FILE, NetworkLayout
from mirelay.operator.replacement import replace_replica, replace_validator
from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.network import Member, Role
from mirelay.protocol.node_config import load_config
from mirelay.protocol.records import Receipt
from mirelay.protocol.tokens import encode_invite, encode_voucher
from mirelay.protocol.types import MAX_INTEGER

_POSITIVE_INTEGER = click.IntRange(1, MAX_INTEGER)

_directory_option = click.option(
    "-d",
    "--directory",
    type=click.Path(file_okay=False, path_type=Path),
    default="network",
    show_default=True,
    envvar="MIRELAY_NETWORK_DIRECTORY",
    show_envvar=True,
    help="The network's directory.",
)
_output_option = click.option(
    "-o",
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help="The new machine's directory. It must be missing or empty.",
)


@click.group()
def network() -> None:
    """Create and administer a network."""


@network.command("init")
@click.argument("specification", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@_directory_option
@json_option
def create_network(specification: Path, directory: Path, as_json: bool) -> None:
    """Calibrate and create the network that the TOML file SPECIFICATION describes."""
    # Imported here, because the other commands need neither NumPy nor the ledger.
    from mirelay.operator.initialization import initialize_network

    def report_progress(share: float) -> None:
        click.echo(f"Calibrating: {share:.0%}", err=True)

    settings = load_config(specification, NetworkSpecification)
    invite = initialize_network(settings, directory, report_progress).load_invite()
    layout = NetworkLayout(directory)
    commands = [
        ["mirelay", role.value, str(layout.get_config_path(role, index))]
        for role in Role
        for index in range(layout.count_nodes(role))
    ]
    funding_command = ["mirelay", "network", "fund", "--directory", str(directory)]
    lines = [
        f"Created network {invite.network_id} in {directory}.",
        "Start each process:",
        *(f"  {shlex.join(command)}" for command in commands),
        "Then fund the reward pool:",
        f"  {shlex.join(funding_command)}{'' if settings.pool_funding else ' AMOUNT'}",
    ]
    result = {
        "network_id": invite.network_id,
        "invite": encode_invite(invite),
        "commands": commands,
    }
    print_result(result, as_json, "\n".join(lines))


@network.command("invite")
@_directory_option
@json_option
def print_invite(directory: Path, as_json: bool) -> None:
    """Print the invite. It is public and grants nothing."""
    invite = encode_invite(Operator.load(directory).invite)
    print_result({"invite": invite}, as_json, invite)


@network.command("voucher")
@click.argument("amount", type=_POSITIVE_INTEGER)
@click.option("--count", type=click.IntRange(1, 100_000), default=1, help="Number of vouchers.")
@click.option("--sponsored", "is_sponsored", is_flag=True, help="Usable only for deposits.")
@_directory_option
@json_option
def issue_vouchers(
    amount: int, count: int, is_sponsored: bool, directory: Path, as_json: bool
) -> None:
    """Print vouchers for AMOUNT credits each, offline. Whoever has one can redeem it once."""
    operator = Operator.load(directory)
    vouchers = [
        encode_voucher(operator.issue_voucher(amount, is_sponsored=is_sponsored))
        for _ in range(count)
    ]
    print_result({"vouchers": vouchers}, as_json, "\n".join(vouchers))


@network.command("fund")
@click.argument("amount", type=_POSITIVE_INTEGER, required=False)
@click.option(
    "--reference",
    help="Makes retries safe: one AMOUNT and reference apply once. Up to 64 of A-Z a-z 0-9 _ -.",
)
@_directory_option
@json_option
def fund_pool(amount: int | None, reference: str | None, directory: Path, as_json: bool) -> None:
    """Add AMOUNT credits to the reward pool. Default: the specification's pool_funding, once."""
    operator = Operator.load(directory)
    if amount is not None:
        receipt = run_command(operator.fund_pool(amount, reference))
    elif reference is None:
        receipt = run_command(operator.apply_initial_funding())
    else:
        raise click.UsageError("--reference requires AMOUNT.")
    _print_receipt(f"Funded the pool with {amount or operator.pool_funding}", receipt, as_json)


@network.command("pause")
@_directory_option
@json_option
def pause_assignment(directory: Path, as_json: bool) -> None:
    """Stop assigning turns. Open turns still finish and settle."""
    _print_receipt("Paused", run_command(Operator.load(directory).set_paused(True)), as_json)


@network.command("resume")
@_directory_option
@json_option
def resume_assignment(directory: Path, as_json: bool) -> None:
    """Resume assigning turns."""
    _print_receipt("Resumed", run_command(Operator.load(directory).set_paused(False)), as_json)


@network.command("revert")
@click.argument("version", type=_POSITIVE_INTEGER)
@click.option("--explanation", required=True, help="Public. Recorded in the ledger.")
@_directory_option
@json_option
def revert_version(version: int, explanation: str, directory: Path, as_json: bool) -> None:
    """Undo VERSION and all later versions, by appending one with the weights of its parent."""
    receipt = run_command(Operator.load(directory).revert_version(version, explanation))
    _print_receipt(f"Reverted version {version}", receipt, as_json)


@network.command("rotate-secret")
@click.argument("secret_data", type=click.Path(exists=True, path_type=Path))
@_directory_option
@json_option
def rotate_secret(secret_data: Path, directory: Path, as_json: bool) -> None:
    """Switch the validators to the new secret dataset SECRET_DATA, without a restart."""
    # Imported here, because it loads torch.
    from mirelay.operator.rotation import rotate_secret_data

    rotation = run_command(rotate_secret_data(directory, secret_data))
    lines = [
        f"The ledger commits to the secret dataset {rotation.secret_data_hash}.",
        *(f"Copied it to {path}" for path in rotation.copied_paths),
        f"A validator on another machine takes no jobs until it has {rotation.file_name} beside "
        "its current dataset.",
    ]
    print_result(rotation, as_json, "\n".join(lines))


@network.group("replace")
def replace_member() -> None:
    """Replace a machine, and revoke its keys. After an interruption, repeat the command."""


@replace_member.command("replica")
@click.argument("index", type=click.IntRange(0))
@_output_option
@click.option("--host", help="The new DNS name or IP address. Default: unchanged.")
@click.option("--bind-host", help="The interface to listen on. Default: the host.")
@click.option("--port", type=click.IntRange(1, 65535), help="Default: unchanged.")
@click.option("--internal-port", type=click.IntRange(1, 65535), help="Default: unchanged.")
@_directory_option
@json_option
def replace_replica_machine(
    index: int, output_directory: Path, directory: Path, as_json: bool, **address: object
) -> None:
    """Replace replica INDEX by one with new keys, which copies the data from its peers."""
    fields = {name: value for name, value in address.items() if value is not None}
    member = run_command(replace_replica(Operator.load(directory), index, output_directory, fields))
    _print_replacement(member, output_directory, as_json)


@replace_member.command("validator")
@click.argument("index", type=click.IntRange(0))
@_output_option
@click.option(
    "--secret-data",
    type=click.Path(exists=True, path_type=Path),
    required=True,
    help="The network's secret data, which is copied to the new directory.",
)
@_directory_option
@json_option
def replace_validator_machine(
    index: int, output_directory: Path, secret_data: Path, directory: Path, as_json: bool
) -> None:
    """Replace validator INDEX by one with new keys."""
    operator = Operator.load(directory)
    member = run_command(replace_validator(operator, index, output_directory, secret_data))
    _print_replacement(member, output_directory, as_json)


@network.command("status")
@_directory_option
@json_option
def print_status(directory: Path, as_json: bool) -> None:
    """Show each replica and the books. Exits with 1 unless all are current and have a leader."""
    health = run_command(fetch_network_health(Operator.load(directory).invite))
    print_result(health, as_json, "\n".join(format_health(health)))
    if not health.is_healthy:
        sys.exit(1)


def _print_replacement(member: Member, output_directory: Path, as_json: bool) -> None:
    command = ["mirelay", member.role.value, str(output_directory / CONFIG_FILE)]
    text = (
        f"Replaced {member.role} {member.index} by generation {member.generation}. Start it:\n"
        f"  {shlex.join(command)}"
    )
    print_result({"member": member, "command": command}, as_json, text)


def _print_receipt(action: str, receipt: Receipt, as_json: bool) -> None:
    print_result(receipt, as_json, f"{action} at ledger index {receipt.ledger_index}.")
