"""The CSV file of payments, which a spreadsheet can open safely and save again."""

import csv
import io
import itertools
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, unquote

import msgspec
from blake3 import blake3

FORMAT_VERSION = 3
REWARD_SEPARATOR = "/"  # The column `vouchers` also names rewards. No serial has this character.
_COLUMNS = ("format_version", "batch", "payment_id", "account_id", "amount", "payout_reference")
_LATER_COLUMNS = ("vouchers", "row", "checksum")  # Format 2 lacks `row`, and format 1 all three.
# Spreadsheets detect UTF-8 only by its byte order mark.
_ENCODING = "utf-8-sig"
_DELIMITERS = ",;\t"  # A spreadsheet saves with that of its locale.
_PAYMENT_ID_PATTERN = re.compile(r"\bpay-[0-9a-f]{2}")
_ROW_PATTERN = re.compile(r"(\d{1,9}) of (\d{1,9})")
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
    format_version: int = FORMAT_VERSION
    rewards: dict[str, int] = {}  # By the name that `RewardFlows` gives: the part that it funded.


class _Row(NamedTuple):
    batch: int
    position: tuple[int, int] | None  # Its number and its batch's row count, from format 3 on.
    payment_id: str  # Empty in a row that the operator has added.
    payment: Payment | None  # None if its `amount` is "unpaid".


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


def encode_payments(network_id: str, payments: Sequence[Payment]) -> bytes:
    text = io.StringIO()
    writer = csv.writer(text)
    writer.writerow(_COLUMNS + _LATER_COLUMNS)
    for number, payment in enumerate(payments, 1):
        identity = (payment.batch, payment.payment_id, payment.account_id)
        sources = payment.vouchers | payment.rewards
        vouchers = " ".join(f"{name}:{amount}" for name, amount in sources.items())
        texts = map(_escape_text, (payment.payout_reference, vouchers))
        checksum = _compute_checksum(network_id, *identity, vouchers, number, len(payments))
        row = f"{number} of {len(payments)}"
        writer.writerow((FORMAT_VERSION, *identity, payment.amount, *texts, row, checksum))
    return text.getvalue().encode(_ENCODING)


def load_payments(network_id: str, paths: Iterable[Path]) -> list[Payment]:
    """Read files, and the files in directories. A row that several files share counts once."""
    payments: dict[str, tuple[Path, Payment]] = {}
    all_rows: list[_Row] = []
    for path in dict.fromkeys(file for item in paths for file in _list_files(item)):
        try:
            rows = list(_parse_rows(network_id, path.read_text(encoding=_ENCODING)))
        except UnicodeDecodeError as error:
            raise PayoutError(f"{path} is not UTF-8 text. Save it as CSV in UTF-8.") from error
        except (ValueError, csv.Error) as error:
            raise PayoutError(f"{path} is not a valid payout file: {error}.") from error
        all_rows += rows
        for payment in (row.payment for row in rows if row.payment):
            other_path, other = payments.get(payment.payment_id, (None, payment))
            if other_path == path or other != payment:
                raise PayoutError(
                    f"{payment.payment_id} is listed twice: in {other_path} with batch="
                    f"{other.batch} and amount={other.amount}, and in {path} with batch="
                    f"{payment.batch} and amount={payment.amount}. Keep one row, with the total "
                    "amount that was paid under that payment_id."
                )
            payments[payment.payment_id] = path, payment
    _require_every_row(all_rows)
    _require_consistent_rows(all_rows)
    # A batch exists also if none of its rows was paid.
    batches = sorted({row.batch for row in all_rows if row.payment is None})
    unpaid = [Payment(batch, "", "", 0, "", {}) for batch in batches]
    return unpaid + [payment for _, payment in payments.values()]


def _require_every_row(rows: Iterable[_Row]) -> None:
    """A row that is absent by accident would be paid again."""
    numbers: dict[tuple[int, int], set[int]] = defaultdict(set)
    for batch, position, _, _ in rows:
        if position is not None:
            numbers[batch, position[1]].add(position[0])
    for (batch, row_count), present in numbers.items():
        if (number := next(i for i in itertools.count(1) if i not in present)) <= row_count:
            raise PayoutError(
                f"No --paid-file has row {number} of {row_count} of batch {batch}. Pass the file "
                "that has it. If you deleted it because it was not paid, add a row with only "
                f"batch={batch}, row='{number} of {row_count}' and amount=unpaid."
            )


def _require_consistent_rows(rows: Sequence[_Row]) -> None:
    """An unedited copy beside the corrected file would withhold the payment for good."""
    unpaid_rows = [row for row in rows if row.payment is None]
    positions = {(row.batch, row.position) for row in unpaid_rows if row.position}
    payment_ids = {(row.batch, row.payment_id) for row in unpaid_rows}
    for batch, position, payment_id, payment in rows:
        if payment and ((batch, position) in positions or (batch, payment_id) in payment_ids):
            raise PayoutError(
                f"{f'Row {position[0]}' if position else 'A row'} of batch {batch} is listed "
                f"twice: with amount=unpaid, and with amount={payment.amount}. Keep the one that "
                f"says what was paid under payment_id={payment_id}."
            )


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


def _normalize_names(cells: list[str]) -> list[str]:
    return ["_".join(cell.lstrip("\ufeff").lower().split()) for cell in cells]


def _is_header(names: list[str]) -> bool:
    return len(set(_COLUMNS).intersection(names)) > 1  # One can be a `payout_reference`.


def _find_delimiter(text: str) -> str:
    for line, delimiter in itertools.product(text.split("\n"), _DELIMITERS):
        cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
        if _is_header(_normalize_names(cells)):
            return delimiter
    raise ValueError(
        f"it has no header with the separate columns {', '.join(_COLUMNS)}. If a spreadsheet "
        "shows it as one column, split that at the commas, and save it again"
    )


def _parse_rows(network_id: str, text: str) -> Iterator[_Row]:
    """A title may precede the header, and concatenated files repeat the header."""
    csv.field_size_limit(_MAX_CELL_LENGTH)
    delimiter = _find_delimiter(text)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    header: list[str] = []
    for row in reader:
        if _is_header(names := _normalize_names(row)):
            if invalid_columns := [name for name in _COLUMNS if names.count(name) != 1]:
                raise ValueError(f"its header lacks or repeats {', '.join(invalid_columns)}")
            header = names
        elif any(names) if header else _PAYMENT_ID_PATTERN.search(" ".join(row).lower()):
            try:
                yield _parse_row(network_id, dict(zip(header, row, strict=False)))
            except KeyError as error:
                raise ValueError(f"line {reader.line_num} lacks the column {error}") from error
            except ValueError as error:
                raise ValueError(f"line {reader.line_num} has {error}") from error


def _parse_row(network_id: str, cells: dict[str, str]) -> _Row:
    batch = _parse_integer("batch", cells["batch"])
    if cells["amount"].strip().lower() == "unpaid":  # Unlike 0, it does not use up `payment_id`.
        position = _parse_position(cells["row"]) if cells.get("row") else None
        return _Row(batch, position, cells.get("payment_id", "").strip().lower(), None)
    amount = _parse_integer("amount", cells["amount"])
    payment_id, account_id = (cells[name].strip().lower() for name in ("payment_id", "account_id"))
    version = _parse_integer("format_version", cells["format_version"])
    vouchers, position = Counter[str](), None
    if version in (2, FORMAT_VERSION):
        text = cells["vouchers"].strip().removeprefix("'")
        position = _parse_position(cells["row"]) if version == FORMAT_VERSION else None
        checksum = _compute_checksum(
            network_id, batch, payment_id, account_id, text, *position or ()
        )
        if cells["checksum"].strip().lower() != checksum:
            raise ValueError(
                "a wrong checksum: it is from another network, or its batch, payment_id, "
                "account_id, vouchers or row was changed"
            )
        for serial, _, share in (item.partition(":") for item in text.split()):
            vouchers[serial] = int(share)
    elif version != 1 or cells.get("checksum"):
        raise ValueError(f"format_version={version}, expected {FORMAT_VERSION}")
    # Not stripped: whitespace can be part of a `payout_reference`.
    reference = unquote(cells["payout_reference"].removeprefix("'"))
    funding = dict(take_credits(vouchers, amount))  # `amount` is lower after a partial payment.
    rewards = {name: funding.pop(name) for name in list(funding) if REWARD_SEPARATOR in name}
    payment = Payment(batch, payment_id, account_id, amount, reference, funding, version, rewards)
    return _Row(batch, position, payment_id, payment)


def _parse_position(text: str) -> tuple[int, int]:
    if match := _ROW_PATTERN.fullmatch(" ".join(text.lower().split()).strip("'")):
        return int(match[1]), int(match[2])
    raise ValueError(f"row={text!r}, expected a value such as '2 of 3'")


def _parse_integer(column: str, text: str) -> int:
    if match := _NUMBER_PATTERN.fullmatch(text.strip()):
        return int(match[1])
    raise ValueError(
        f"{column}={text!r}, expected a non-negative integer without a thousands separator or "
        "an exponent"
    )
