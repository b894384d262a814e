"""The commands on a contributor's account. They import neither NumPy nor torch."""

import contextlib

import click

from mirelay.cli.client_options import directory_option
from mirelay.cli.common import json_option, print_result, run_command
from mirelay.cli.contributor_text import format_stall, format_statement, format_status
from mirelay.contributor.account import (
    fetch_account_status,
    fetch_stall,
    fetch_statement,
    join_network,
    withdraw_credits,
)
from mirelay.contributor.joining import join_by_link
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.links import LINK_PREFIX, decode_link
from mirelay.protocol.records import Withdrawal
from mirelay.protocol.tokens import decode_invite, decode_voucher
from mirelay.protocol.types import MAX_INTEGER

# A read needs no leader, and is hedged across the replicas well within this time.
_READ_TIMEOUT_S = 5.0
_STALLED_EXIT_CODE = 3  # Click uses 1 for a failure and 2 for a usage error.


@click.command()
@click.argument("invite_lines", metavar="LINK", nargs=-1, required=True)
@click.option("--voucher", help="Redeem this voucher for credits.")
@directory_option
@json_option
def join(
    invite_lines: tuple[str, ...], voucher: str | None, directory: StateDirectory, as_json: bool
) -> None:
    """Join the network of LINK or of an invite, and create an account key if there is none."""
    signed_voucher = None if voucher is None else decode_voucher(voucher)
    token = "".join(invite_lines)  # The shell splits unquoted, wrapped text.
    if LINK_PREFIX in token.lower():
        result = run_command(join_by_link(directory, decode_link(token), signed_voucher))
    else:
        result = run_command(join_network(directory, decode_invite(token), signed_voucher))
    text = (
        f"{format_status(result)}\n"
        "Next: `mirelay key backup -o FILE`, because only the key controls the credits, "
        "and `mirelay check DATA`, which is free."
    )
    print_result(result, as_json, text)
    # A redemption's commit confirms the values.
    if voucher is None and result.stall is not None and not result.stall.is_view_current:
        raise click.exceptions.Exit(1)


@click.command()
@directory_option
@json_option
def status(directory: StateDirectory, as_json: bool) -> None:
    """Show the balance, the queue ticket, the latest turns and whether the chain advances.

    The exit code is 1 if the values may be outdated, and 3 if they are current but the network
    can start no turn.
    """
    result = run_command(fetch_account_status(directory, _READ_TIMEOUT_S))
    print_result(result, as_json, format_status(result))
    if (stall := result.stall) is not None and stall.blocks_assignment:
        raise click.exceptions.Exit(_STALLED_EXIT_CODE if stall.is_view_current else 1)


@click.command()
@directory_option
@json_option
def statement(directory: StateDirectory, as_json: bool) -> None:
    """Show where all of the account's credits came from and went.

    The exit code is 1 if the values may be outdated.
    """
    stall = run_command(fetch_stall(directory, _READ_TIMEOUT_S))
    result = run_command(fetch_statement(directory, _READ_TIMEOUT_S))
    print_result(result, as_json, format_statement(result))
    if stall is not None and not stall.is_view_current:
        raise click.ClickException(format_stall(stall))


def _parse_amount(context: click.Context, parameter: click.Parameter, text: str) -> int | None:
    if text.strip().lower() == "all":
        return None
    with contextlib.suppress(ValueError):
        if 1 <= int(text) <= MAX_INTEGER:
            return int(text)
    raise click.BadParameter(f"{text!r} is neither `all` nor an integer from 1 to {MAX_INTEGER}.")


def _check_payout_reference(context: click.Context, parameter: click.Parameter, text: str) -> str:
    if not text.strip():
        raise click.BadParameter("It is empty, so the operator could not identify the payee.")
    return text


@click.command()
@click.argument("amount", metavar="AMOUNT|all", callback=_parse_amount)
@click.option(
    "--payout-reference",
    required=True,
    callback=_check_payout_reference,
    help="Identifies you to the operator's payment system. Only the operator can read it.",
)
@click.option(
    "--leave-queue",
    "should_leave_queue",
    is_flag=True,
    help="First cancel the queue ticket, which reserves one deposit.",
)
@directory_option
@json_option
def withdraw(
    amount: int | None,
    payout_reference: str,
    should_leave_queue: bool,
    directory: StateDirectory,
    as_json: bool,
) -> None:
    """Withdraw AMOUNT credits, or all that are withdrawable.

    This cannot be undone. After a timeout, repeat the command: it is applied once.
    """

    def print_withdrawal(result: Withdrawal, is_resumed: bool) -> None:
        text = f"Withdrew {result.amount} credits in ledger entry {result.ledger_index}. "
        if is_resumed:
            text = (
                f"Completed the interrupted withdrawal of {result.amount} credits, in ledger entry "
                f"{result.ledger_index}. This is not a second withdrawal. "
            )
        print_result(result, as_json, f"{text}The operator pays them out to {payout_reference!r}.")

    run_command(
        withdraw_credits(
            directory,
            amount,
            payout_reference,
            print_withdrawal,
            should_leave_queue=should_leave_queue,
        )
    )
