"""The `network` commands that move credits in and out."""

import os
from pathlib import Path

import click

from mirelay.cli.common import json_option, print_result, run_command
from mirelay.cli.network.options import POSITIVE_INTEGER, directory_option, print_receipt
from mirelay.operator.administration import Operator
from mirelay.operator.payout_files import encode_payments, get_file_name
from mirelay.operator.payouts import export_payouts
from mirelay.protocol.tokens import encode_voucher
from mirelay.storage.files import write_file_atomically

_output_type = click.Path(dir_okay=False, path_type=Path)


@click.command("voucher")
@click.argument("amount", type=POSITIVE_INTEGER)
@click.option("--count", type=click.IntRange(1, 100_000), default=1, help="Number of vouchers.")
@click.option("--sponsored", "is_sponsored", is_flag=True, help="Usable only for deposits.")
@click.option("-o", "--output", type=_output_type, help="Write a new file that only you can read.")
@directory_option
@json_option
def issue_vouchers(
    amount: int, count: int, is_sponsored: bool, output: Path | None, directory: Path, as_json: bool
) -> None:
    """Print vouchers for AMOUNT credits each, offline. Whoever has one can redeem it once."""
    operator = Operator.load(directory)
    vouchers = [
        encode_voucher(operator.issue_voucher(amount, is_sponsored=is_sponsored))
        for _ in range(count)
    ]
    if output is None:
        print_result({"vouchers": vouchers}, as_json, "\n".join(vouchers))
        return
    with open(output, "x", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.writelines(f"{voucher}\n" for voucher in vouchers)
    text = f"Wrote {count:,} vouchers for {count * amount:,} credits in total to {output}."
    print_result({"count": count, "output": output}, as_json, text)


@click.command("fund")
@click.argument("amount", type=POSITIVE_INTEGER, required=False)
@click.option(
    "--reference",
    help="Makes retries safe: one AMOUNT and reference apply once. Up to 64 of A-Z a-z 0-9 _ -.",
)
@directory_option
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
    action = f"The pool was funded with {amount or operator.config.pool_funding:,} credits"
    print_receipt(action, receipt, as_json)


@click.command("payouts")
@click.argument("number", type=POSITIVE_INTEGER)
@click.option("-o", "--output", type=_output_type, help="Default: payouts-NUMBER.csv.")
@click.option(
    "--confirm-unpaid",
    "is_confirmed_unpaid",
    is_flag=True,
    help="Your payment system has never had batch NUMBER. Needed once after a restore.",
)
@directory_option
@json_option
def write_payouts(
    number: int, output: Path | None, is_confirmed_unpaid: bool, directory: Path, as_json: bool
) -> None:
    """Export batch NUMBER of payments for withdrawals, as CSV.

    Give the number after the last one that you have paid, starting with 1. The same number always
    yields the same file, and no credit is in two batches.
    """
    operator = Operator.load(directory)
    export = run_command(export_payouts(operator, number, is_confirmed_unpaid=is_confirmed_unpaid))
    if not export.payments:
        print_result(export, as_json, f"Nothing is due, so batch {number} does not exist yet.")
        return
    output = output or Path(get_file_name(number))
    write_file_atomically(output, encode_payments(number, export.payments))
    total = sum(payment.amount for payment in export.payments)
    text = (
        f"Wrote batch {number} to {output}: {len(export.payments):,} payments, {total:,} credits."
    )
    if not export.is_new:
        text += " It was exported before. Pay it only if you have not yet."
    print_result(export, as_json, text)


COMMANDS = (issue_vouchers, fund_pool, write_payouts)
