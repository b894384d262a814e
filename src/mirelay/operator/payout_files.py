"""The CSV file of one batch of payments, which a spreadsheet can open safely."""

import csv
import io
import re
from collections.abc import Iterable, Iterator
from decimal import Decimal
from pathlib import Path
from urllib.parse import quote, unquote

import msgspec
from blake3 import blake3

FORMAT_VERSION = 1
_COLUMNS = ("format_version", "batch", "payment_id", "account_id", "amount", "payout_reference")
# Spreadsheets detect UTF-8 only by its byte order mark.
_ENCODING = "utf-8-sig"
_DELIMITERS = ",;\t"  # A spreadsheet saves with that of its locale.
# Three digits after a separator are excluded, because "1.000" is 1000 in some locales.
_NUMBER_PATTERN = re.compile(r"\d+([.,]00?)?|\d([.,]\d+)?[Ee]\+?\d\d?")
_PAYMENT_ID_PATTERN = r"pay-[0-9a-f]{32}"
# A `payment_id`, with the batch number and the amount if their columns keep the exported order.
_ROW_PATTERN = re.compile(
    rf"(\d{{0,16}})\W{{0,3}}({_PAYMENT_ID_PATTERN})(?:\W+[0-9a-f]{{64}}\W+(\d{{1,20}}))?"
)


class PayoutError(ValueError):
    """An export that could pay a credit twice."""


class Payment(msgspec.Struct, frozen=True):
    payment_id: str  # An idempotency key for the payment system.
    account_id: str
    amount: int
    payout_reference: str


class ScannedRow(msgspec.Struct, frozen=True):
    number: int  # Of the batch, or 0 if it is unreadable.
    amount: int  # 0 if it is unreadable.
    is_valid: bool  # False if the file is invalid, so the values may come from other columns.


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
        rows = list(_parse_rows(data.decode(_ENCODING)))
    except (ValueError, csv.Error) as error:
        raise PayoutError(f"{path} is not a payout file: {error}") from error
    for version, batch, _ in rows:
        if (version, batch) != (FORMAT_VERSION, number):
            raise PayoutError(
                f"{path} is not batch {number} as it was exported: a row has "
                f"format_version='{version}' and batch='{batch}'."
            )
    return sorted((payment for _, _, payment in rows), key=lambda payment: payment.account_id)


def scan_payments(path: Path) -> dict[str, ScannedRow]:
    """Return the rows of any file by `payment_id`, even if it is no longer a valid payout file."""
    data = path.read_bytes() if path.is_file() else b""
    # Every scanned column is ASCII. NUL is from UTF-16.
    text = data.replace(b"\0", b"").decode("ascii", errors="ignore")
    try:
        return {
            payment.payment_id: ScannedRow(number, payment.amount, is_valid=True)
            for _, number, payment in _parse_rows(text)
            if re.fullmatch(_PAYMENT_ID_PATTERN, payment.payment_id)
        }
    except (ValueError, csv.Error):
        # A later match in a row is from its `payout_reference`, which a contributor chooses.
        matches = filter(None, map(_ROW_PATTERN.search, re.split(r"[\r\n]", text)))
        return {
            match[2]: ScannedRow(int(match[1] or 0), int(match[3] or 0), is_valid=False)
            for match in matches
        }


def _parse_rows(text: str) -> Iterator[tuple[int, int, Payment]]:
    """Yield the `format_version`, the `batch` and the payment of each row that is not blank."""
    first_line = text.lstrip().partition("\n")[0]
    delimiter = max(_DELIMITERS, key=first_line.count)
    reader = csv.reader(
        io.StringIO(text, newline=""),
        delimiter=delimiter,
        skipinitialspace=f"{delimiter} " in first_line,
    )
    rows = (row for row in reader if any(map(str.strip, row)))
    indexes = _find_column_indexes(next(rows, []))
    for row in rows:
        if len(row) <= max(indexes.values()):
            raise ValueError(f"line {reader.line_num} has fewer columns than the first row")
        cells = {name: row[index].strip() for name, index in indexes.items()}
        version, batch, amount = (
            _parse_integer(cells[name], name, reader.line_num)
            for name in ("format_version", "batch", "amount")
        )
        # Not stripped: whitespace can be part of a `payout_reference`.
        reference = unquote(row[indexes["payout_reference"]].removeprefix("'"))
        yield version, batch, Payment(cells["payment_id"], cells["account_id"], amount, reference)


def _find_column_indexes(header: list[str]) -> dict[str, int]:
    names = ["_".join(cell.lower().split()) for cell in header]
    if missing_columns := [name for name in _COLUMNS if name not in names]:
        raise ValueError(f"its first row lacks the columns {', '.join(missing_columns)}")
    if duplicate_columns := [name for name in _COLUMNS if names.count(name) > 1]:
        raise ValueError(f"its first row repeats the columns {', '.join(duplicate_columns)}")
    return {name: names.index(name) for name in _COLUMNS}


def _parse_integer(text: str, column: str, line_number: int) -> int:
    if _NUMBER_PATTERN.fullmatch(text) and (value := Decimal(text.replace(",", "."))) == int(value):
        return int(value)
    raise ValueError(
        f"line {line_number} has {column}={text!r}, expected a non-negative integer without "
        "a thousands separator"
    )


def get_file_name(number: int) -> str:
    return f"payouts-{number}.csv"


def compute_file_hash(number: int, payments: list[Payment]) -> str:
    return blake3(encode_payments(number, payments)).hexdigest()
