"""The CSV file of payments, which a spreadsheet can open safely and save again."""

import csv
import io
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import quote, unquote

import msgspec
from blake3 import blake3

FORMAT_VERSION = 2
_COLUMNS = ("format_version", "batch", "payment_id", "account_id", "amount", "payout_reference")
_FORMAT_2_COLUMNS = ("vouchers", "checksum")
# Spreadsheets detect UTF-8 only by its byte order mark.
_ENCODING = "utf-8-sig"
# A spreadsheet saves with the delimiter of its locale.
_DELIMITER_PATTERN = re.compile(r'(?:payment|account)[_ ]id[" ]*([,;\t])', re.IGNORECASE)
# Three digits after a separator are excluded, because "1.000" is 1000 in some locales.
_NUMBER_PATTERN = re.compile(r"(\d{1,20})([.,]00?)?")
_MAX_CELL_LENGTH = 1 << 30  # The `vouchers` of one payment can exceed the default of `csv`.


class PayoutError(ValueError):
    """An export that could pay a credit twice."""


class Payment(msgspec.Struct, frozen=True):
    batch: int
    payment_id: str  # An idempotency key for the payment system.
    account_id: str
    amount: int
    payout_reference: str
    vouchers: dict[str, int]  # By serial: the part of `amount` that the voucher funded.


def take_credits(amounts: Counter[str], max_total: int) -> Counter[str]:
    """Remove up to `max_total` credits from the first items of `amounts`, and return them."""
    taken: Counter[str] = Counter()
    while amounts and max_total:
        key = next(iter(amounts))
        taken[key] = min(amounts[key], max_total)
        max_total -= taken[key]
        amounts[key] -= taken[key]
        if not amounts[key]:
            del amounts[key]
    return taken


def encode_payments(network_id: str, payments: Iterable[Payment]) -> bytes:
    text = io.StringIO()
    writer = csv.writer(text)
    writer.writerow(_COLUMNS + _FORMAT_2_COLUMNS)
    for payment in payments:
        identity = (payment.batch, payment.payment_id, payment.account_id)
        vouchers = " ".join(f"{serial}:{amount}" for serial, amount in payment.vouchers.items())
        texts = map(_escape_text, (payment.payout_reference, vouchers))
        checksum = _compute_checksum(network_id, *identity, vouchers)
        writer.writerow((FORMAT_VERSION, *identity, payment.amount, *texts, checksum))
    return text.getvalue().encode(_ENCODING)


def load_payments(network_id: str, paths: Iterable[Path]) -> list[Payment]:
    """Read files, and the files in directories. A row that several files share counts once."""
    payments: dict[str, tuple[Path, Payment]] = {}
    for path in dict.fromkeys(file for item in paths for file in _list_files(item)):
        try:
            rows = list(_parse_rows(network_id, path.read_text(encoding=_ENCODING)))
        except UnicodeDecodeError as error:
            raise PayoutError(f"{path} is not UTF-8 text. Save it as CSV in UTF-8.") from error
        except (ValueError, csv.Error) as error:
            raise PayoutError(f"{path} is not a valid payout file: {error}.") from error
        for payment in rows:
            other_path, other = payments.get(payment.payment_id, (None, payment))
            if other_path == path or other != payment:
                raise PayoutError(
                    f"{payment.payment_id} is listed twice: in {other_path} with batch="
                    f"{other.batch} and amount={other.amount}, and in {path} with batch="
                    f"{payment.batch} and amount={payment.amount}. Keep one row, with the total "
                    "amount that was paid under that payment_id."
                )
            payments[payment.payment_id] = path, payment
    return [payment for _, payment in payments.values()]


def _list_files(path: Path) -> list[Path]:
    """A file with any extension is read, because a skipped payment would be due again."""
    return sorted(path.glob("[!.]*")) if path.is_dir() else [path]


def _escape_text(text: str) -> str:
    """The apostrophe prevents formulas and conversions to numbers or dates.

    A spreadsheet that splits at semicolons or tabs ignores the CSV quotes, so these and line breaks
    are percent-encoded. The set is explicit, because Unicode's classes change between releases.
    """
    return "'" + "".join(
        quote(character) if character in '%;"' or character < " " else character
        for character in text
    )


def _compute_checksum(*values: str | int) -> str:
    return "sum-" + blake3(msgspec.json.encode(values)).hexdigest(8)


def _parse_rows(network_id: str, text: str) -> Iterator[Payment]:
    """A title may precede the header, and concatenated files repeat the header."""
    match = _DELIMITER_PATTERN.search(text)
    if match is None:
        raise ValueError(f"it has no header with the columns {', '.join(_COLUMNS)}")
    csv.field_size_limit(_MAX_CELL_LENGTH)
    reader = csv.reader(io.StringIO(text), delimiter=match[1], skipinitialspace=True, strict=True)
    header: list[str] = []
    for row in reader:
        names = ["_".join(cell.lstrip("\ufeff").lower().split()) for cell in row]
        if len(set(_COLUMNS).intersection(names)) > 1:  # One can be a `payout_reference`.
            if invalid_columns := [name for name in _COLUMNS if names.count(name) != 1]:
                raise ValueError(f"its header lacks or repeats {', '.join(invalid_columns)}")
            header = names
        elif any(names) if header else any(name.startswith("pay-") for name in names):
            try:
                yield _parse_payment(network_id, dict(zip(header, row, strict=False)))
            except KeyError as error:
                raise ValueError(f"line {reader.line_num} lacks the column {error}") from error
            except ValueError as error:
                raise ValueError(f"line {reader.line_num} has {error}") from error


def _parse_payment(network_id: str, cells: dict[str, str]) -> Payment:
    version, batch, amount = (
        _parse_integer(name, cells[name]) for name in ("format_version", "batch", "amount")
    )
    payment_id, account_id = (cells[name].strip().lower() for name in ("payment_id", "account_id"))
    vouchers: Counter[str] = Counter()
    if version == FORMAT_VERSION:
        text = cells["vouchers"].strip().removeprefix("'")
        checksum = _compute_checksum(network_id, batch, payment_id, account_id, text)
        if cells["checksum"].strip().lower() != checksum:
            raise ValueError(
                "a wrong checksum: it is from another network, or its batch, payment_id, "
                "account_id or vouchers was changed"
            )
        for serial, _, share in (item.partition(":") for item in text.split()):
            vouchers[serial] = int(share)
    elif version != 1 or cells.get("checksum"):
        raise ValueError(f"format_version={version}, expected {FORMAT_VERSION}")
    # Not stripped: whitespace can be part of a `payout_reference`.
    reference = unquote(cells["payout_reference"].removeprefix("'"))
    funding = dict(take_credits(vouchers, amount))  # `amount` is lower after a partial payment.
    return Payment(batch, payment_id, account_id, amount, reference, funding)


def _parse_integer(column: str, text: str) -> int:
    if match := _NUMBER_PATTERN.fullmatch(text.strip()):
        return int(match[1])
    raise ValueError(
        f"{column}={text!r}, expected a non-negative integer without a thousands separator or "
        "an exponent"
    )
