"""The CSV file of one batch of payments, which a spreadsheet can open safely."""

import csv
import io
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import quote, unquote

import msgspec
from blake3 import blake3

FORMAT_VERSION = 1
_COLUMNS = ("format_version", "batch", "payment_id", "account_id", "amount", "payout_reference")
# Spreadsheets detect UTF-8 only by its byte order mark.
_ENCODING = "utf-8-sig"
_DELIMITERS = ",;\t"  # A spreadsheet saves with that of its locale.


class PayoutError(ValueError):
    """An export that could pay a credit twice."""


class Payment(msgspec.Struct, frozen=True):
    payment_id: str  # An idempotency key for the payment system.
    account_id: str
    amount: int
    payout_reference: str


def encode_payments(number: int, payments: Iterable[Payment]) -> bytes:
    text = io.StringIO()
    writer = csv.writer(text)
    writer.writerow(_COLUMNS)
    for payment in payments:
        reference = _escape_text(payment.payout_reference)
        fields = (payment.payment_id, payment.account_id, payment.amount, reference)
        writer.writerow((FORMAT_VERSION, number, *fields))
    return text.getvalue().encode(_ENCODING)


def _escape_text(text: str) -> str:
    """The apostrophe prevents formulas and conversions to numbers or dates.

    A spreadsheet that splits at semicolons or tabs ignores the CSV quotes, so these and line breaks
    are percent-encoded. The set is explicit, because Unicode's classes change between releases.
    """
    return "'" + "".join(
        quote(character) if character in '%;"' or character < " " else character
        for character in text
    )


def decode_payments(number: int, data: bytes, path: Path) -> list[Payment]:
    """Accept the file as a spreadsheet saves it. The caller verifies the payments themselves."""
    try:
        text = data.decode(_ENCODING)
        delimiter = max(_DELIMITERS, key=text.partition("\n")[0].count)
        reader = csv.DictReader(io.StringIO(text, newline=""), delimiter=delimiter)
        if missing_columns := [name for name in _COLUMNS if name not in (reader.fieldnames or ())]:
            raise ValueError(f"its first row lacks the columns {', '.join(missing_columns)}")
        rows = [[row[name] for name in _COLUMNS] for row in reader if any(row.values())]
        if any(None in row for row in rows):
            raise ValueError("a row has fewer columns than the first one")
        payments = [
            Payment(payment_id, account_id, int(amount), unquote(reference.removeprefix("'")))
            for _, _, payment_id, account_id, amount, reference in rows
        ]
    except (ValueError, csv.Error) as error:
        raise PayoutError(f"{path} is not a payout file: {error}") from error
    for version, batch, *_ in rows:
        if (version, batch) != (str(FORMAT_VERSION), str(number)):
            raise PayoutError(
                f"{path} is not batch {number} as it was exported: a row has "
                f"format_version={version!r} and batch={batch!r}."
            )
    return sorted(payments, key=lambda payment: payment.account_id)


def get_file_name(number: int) -> str:
    return f"payouts-{number}.csv"


def compute_file_hash(number: int, payments: list[Payment]) -> str:
    return blake3(encode_payments(number, payments)).hexdigest()
