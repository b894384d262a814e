"""The `network` commands that move credits in and out."""

import os
import secrets
from pathlib import Path

import click

from mirelay.cli.client_options import check_output_path
from mirelay.cli.network.options import (
    POSITIVE_INTEGER,
    Output,
    create_operator_command,
    describe_receipt,
)
from mirelay.operator.administration import Operator
from mirelay.operator.payout_files import encode_payments, get_file_name
from mirelay.operator.payouts import export_payouts
from mirelay.protocol.tokens import encode_voucher
from mirelay.storage.files import write_output

_output_type = click.Path(dir_okay=False, path_type=Path)


@create_operator_command("voucher")
@click.argument("amount", type=POSITIVE_INTEGER)
@click.option("--count", type=click.IntRange(1, 100_000), default=1, help="Number of vouchers.")
@click.option("--sponsored", "is_sponsored", is_flag=True, help="Usable only for deposits.")
@click.option("-o", "--output", type=_output_type, help="Write a new file that only you can read.")
@click.option("--serial", help="Replace the voucher with this serial. Only one can be redeemed.")
def issue_vouchers(
    operator: Operator,
    amount: int,
    count: int,
    is_sponsored: bool,
    output: Path | None,
    serial: str | None,
) -> Output:
    """Print vouchers for AMOUNT credits each, offline. Whoever has one can redeem it once."""
    if serial is not None and count > 1:
        raise click.UsageError(f"--serial names one voucher, but --count is {count}.")
    vouchers = [
        encode_voucher(operator.issue_voucher(amount, is_sponsored=is_sponsored, serial=serial))
        for _ in range(count)
    ]
    if output is None:
        return {"vouchers": vouchers}, vouchers
    with open(output, "x", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.writelines(f"{voucher}\n" for voucher in vouchers)
    text = f"Wrote {count:,} vouchers for {count * amount:,} credits in total to {output}."
    return {"count": count, "output": output}, [text]


@create_operator_command("fund")
@click.argument("amount", type=POSITIVE_INTEGER, required=False)
@click.option(
    "--reference",
    help="Makes retries safe: one AMOUNT and reference apply once. Up to 64 of A-Z a-z 0-9 _ -.",
)
async def fund_pool(operator: Operator, amount: int | None, reference: str | None) -> Output:
    """Add AMOUNT credits to the reward pool. Default: the specification's pool_funding, once."""
    if amount is not None:
        if reference is None:  # A signal or a failed output can follow the commit.
            reference = secrets.token_hex(16)
            click.echo(f"If this fails, repeat it with --reference {reference}", err=True)
        receipt = await operator.fund_pool(amount, reference)
    elif reference is None:
        receipt = await operator.apply_initial_funding()
    else:
        raise click.UsageError("--reference requires AMOUNT.")
    action = f"The pool was funded with {amount or operator.config.pool_funding:,} credits"
    return describe_receipt(action, receipt)


@create_operator_command("payouts")
@click.argument("number", type=POSITIVE_INTEGER)
@click.option(
    "-o",
    "--output",
    type=_output_type,
    callback=check_output_path,
    help="Default: payouts-NUMBER.csv.",
)
@click.option(
    "--confirm-unpaid",
    "is_confirmed_unpaid",
    is_flag=True,
    help="Your payment system has never had batch NUMBER. Needed once after a restore.",
)
@click.option(
    "--paid-file",
    "paid_paths",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    multiple=True,
    help="After a restore: the file that was paid as the previous batch. Repeat the option "
    "for several batches, oldest first.",
)
@click.option(
    "--paid-total",
    type=POSITIVE_INTEGER,
    metavar="CREDITS",
    help="What your payment system shows for lost batches that have no .blake3 file, and for "
    "paid files that differ from the ledger's batches.",
)
async def write_payouts(
    operator: Operator,
    number: int,
    output: Path | None,
    is_confirmed_unpaid: bool,
    paid_paths: tuple[Path, ...],
    paid_total: int | None,
) -> Output:
    """Export batch NUMBER of payments for withdrawals, as CSV.

    Give the number after the last one that you have paid, starting with 1. The same number always
    yields the same file, and no credit is in two batches.
    """
    output = output or Path(get_file_name(number))
    export = await export_payouts(
        operator,
        number,
        is_confirmed_unpaid=is_confirmed_unpaid,
        paid_paths=paid_paths,
        paid_total=paid_total,
        output_path=output,
    )
    if not export.payments:
        _require_no_stale_file(output, number)
        return export, [f"Nothing is due, so batch {number} does not exist yet."]
    write_output(output, encode_payments(number, export.payments))
    total = sum(payment.amount for payment in export.payments)
    text = (
        f"Wrote batch {number} to {output}: {len(export.payments):,} payments, {total:,} credits."
    )
    if not export.is_new:
        text += " It was exported before. Pay it only if you have not yet."
    return export, [text]


def _require_no_stale_file(output: Path, number: int) -> None:
    """A script would pay it as batch `number`. It stays, as it may be a lost batch's only copy."""
    if output.is_file() and output.stat().st_size:
        raise FileExistsError(
            f"Nothing is due, so batch {number} does not exist yet. {output} is unchanged, and "
            "holds earlier content. Do not pay it again."
        )


COMMANDS = (issue_vouchers, fund_pool, write_payouts)
