"""The `network` commands that move credits in and out."""

import os
import secrets
from functools import partial
from pathlib import Path

import click

from mirelay.cli.client_options import check_output_path
from mirelay.cli.network.link import publish_link
from mirelay.cli.network.options import (
    POSITIVE_INTEGER,
    Output,
    create_operator_command,
    describe_receipt,
)
from mirelay.operator.administration import Operator
from mirelay.operator.payments.payout_files import encode_payments
from mirelay.operator.payments.payouts import export_payouts
from mirelay.protocol.tokens import encode_voucher
from mirelay.storage.files import attribute_full_disk, fsync_directory, fsync_file, write_output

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
    _write_new_file(output, "".join(f"{voucher}\n" for voucher in vouchers))
    text = f"Wrote {count:,} vouchers for {count * amount:,} credits in total to {output}."
    return {"count": count, "output": output}, [text]


def _write_new_file(path: Path, text: str) -> None:
    """Durably create the private file `path`. A failed write leaves no partial file."""
    file = open(path, "x", opener=partial(os.open, mode=0o600))  # noqa: SIM115
    try:
        with attribute_full_disk(path), file:
            file.write(text)
            file.flush()
            fsync_file(file.fileno())
    except BaseException:
        path.unlink()
        raise
    fsync_directory(path.parent)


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
    "--paid-file",
    "paid_paths",
    type=click.Path(exists=True, path_type=Path),
    multiple=True,
    help="An earlier batch with the amounts that were paid, or a directory of such files. "
    "Repeat the option until it covers every earlier batch.",
)
async def write_payouts(
    operator: Operator, number: int, output: Path | None, paid_paths: tuple[Path, ...]
) -> Output:
    """Export batch NUMBER as CSV: all withdrawals, minus the payments in --paid-file.

    Give the number after the last one that you have paid, starting with 1.
    """
    output = output or Path(f"payouts-{number}.csv")
    export = await export_payouts(operator, number, paid_paths)
    content = encode_payments(operator.invite.network_id, export.payments)
    # Also if nothing is due, because a script would pay the file as batch `number`.
    if output.is_file() and output.read_bytes() not in (b"", content):
        raise FileExistsError(
            f"{output} exists with other content, and is unchanged. If any of it was paid, pass "
            "those rows as --paid-file for the next number. Otherwise delete it."
        )
    lines = [f"Nothing is due, so batch {number} does not exist yet."]
    if export.payments:
        write_output(output, content, is_private=True)
        count, total = len(export.payments), sum(payment.amount for payment in export.payments)
        lines = [f"Wrote batch {number} to {output}: {count:,} payments, {total:,} credits."]
    lines += [
        f"Account {account_id} or its vouchers were paid {amount:,} credits more than it has "
        "withdrawn. They are deducted from its next withdrawals."
        for account_id, amount in export.overpaid_amounts.items()
    ]
    lines += [
        f"No --paid-file has {amount:,} credits that an earlier release exported for account "
        f"{account_id}. They are never due again: if they are unpaid, pay their original rows."
        for account_id, amount in export.unlisted_amounts.items()
    ]
    if amount := export.lost_reward_amount:
        lines.append(f"You paid {amount:,} credits for lost turns. They are deducted from nobody.")
    return export, lines


COMMANDS = (publish_link, issue_vouchers, fund_pool, write_payouts)
