"""Numbered files of payments, none of which repeats a credit (journal/payout-export.md).

A batch is a function of the ledger's withdrawals and of the earlier batches, and the ledger records
its hash before the file exists. The operator's directory keeps a copy of every file, which is
needed only after the ledger has been restored from a backup that lacks it.

A repeated recovery can return to a ledger whose batch differs from the one that was paid under its
number. The paid version is then a correction: it replaces that batch in the paid totals, and the
hashes of later batches cover it (journal/bug-F905-two-paid-batches-block-payouts.md).
"""

import codecs
import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3

from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.layout import PAYOUT_HOLD_FILE
from mirelay.operator.payout_files import (
    Payment,
    PayoutError,
    ScannedRow,
    compute_file_hash,
    decode_payments,
    encode_payments,
    get_file_name,
    scan_payments,
)
from mirelay.protocol.commands import PayoutOrigin, RecordPayouts
from mirelay.protocol.entries import GENESIS_INDEX
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import PayoutHoldChanged
from mirelay.protocol.records import PayoutBatch, Withdrawal
from mirelay.protocol.types import T
from mirelay.storage.files import create_directory, write_file_atomically

_ARCHIVE_DIRECTORY = "payouts"
_CORRECTION_HINT = (
    " If an earlier batch was paid in another version than the ledger's, pass the paid files from "
    "that batch on with --paid-file, oldest first."
)


class PayoutExport(msgspec.Struct, frozen=True):
    number: int
    is_new: bool  # Whether this call recorded the batch. An empty batch is never recorded.
    payments: list[Payment]


class PayoutBook:
    """Subtracts what each account was paid from its withdrawals, oldest first.

    Totals identify what is paid, and withdrawals do not: after a restore, an account can withdraw
    the same credits again under another id.
    """

    def __init__(self, network_id: str, withdrawals: Sequence[Withdrawal]) -> None:
        self._network_id = network_id
        self._withdrawals = withdrawals
        self.withdrawal_count = 0
        self._withdrawn_totals: Counter[str] = Counter()
        self._paid_totals: Counter[str] = Counter()
        # Each withdrawal that is not fully paid, with the account's withdrawn total after it.
        self._unpaid: dict[str, deque[tuple[int, Withdrawal]]] = defaultdict(deque)
        self.corrections: dict[int, list[Payment]] = {}  # By ascending batch number.
        self.replaced_payments: dict[int, list[Payment]] = {}  # The ledger's rows of those batches.
        # Batches after a correction whose ids do not continue the corrected totals.
        self.discontinuous_numbers: set[int] = set()
        self._covered_numbers: set[int] = set()  # The `corrections` in a ledger's batch hash.

    def list_due_payments(self, withdrawal_count: int) -> list[Payment]:
        """Return what the first `withdrawal_count` withdrawals are still owed."""
        for withdrawal in self._withdrawals[self.withdrawal_count : withdrawal_count]:
            account_id = withdrawal.account_id
            self._withdrawn_totals[account_id] += withdrawal.amount
            self._unpaid[account_id].append((self._withdrawn_totals[account_id], withdrawal))
        self.withdrawal_count = withdrawal_count
        payments = []
        for account_id, unpaid in list(self._unpaid.items()):
            offset = self._paid_totals[account_id]
            while unpaid and unpaid[0][0] <= offset:
                unpaid.popleft()
            if not unpaid:
                del self._unpaid[account_id]
            for total, withdrawal in unpaid:
                payment_id = self._compute_payment_id(account_id, offset)
                reference = withdrawal.payout_reference
                payments.append(Payment(payment_id, account_id, total - offset, reference))
                offset = total
        return sorted(payments, key=lambda payment: payment.account_id)

    def record_payments(self, payments: Iterable[Payment]) -> None:
        self._paid_totals.update(_sum_by_account(payments))

    def create_batch(self, number: int, payments: list[Payment]) -> PayoutBatch:
        file_hash = self._compute_batch_hash(compute_file_hash(number, payments), self.corrections)
        return PayoutBatch(number, self.withdrawal_count, file_hash)

    def verify_batch(self, batch: PayoutBatch, payments: list[Payment]) -> bool:
        """A lost batch can have been recorded before any of the uncovered corrections was known."""
        file_hash = compute_file_hash(batch.number, payments)
        uncovered_numbers = self.list_uncovered_corrections()
        for count in range(len(uncovered_numbers) + 1):
            for subset in itertools.combinations(uncovered_numbers, count):
                numbers = self._covered_numbers.union(subset)
                if self._compute_batch_hash(file_hash, numbers) == batch.file_hash:
                    self._covered_numbers = numbers
                    return True
        return False

    def list_uncovered_corrections(self) -> list[int]:
        return [number for number in self.corrections if number not in self._covered_numbers]

    def _compute_batch_hash(self, file_hash: str, corrected_numbers: Iterable[int]) -> str:
        """A machine that lacks a correction cannot verify the batch, so it exports no later one."""
        totals = [
            (number, sorted(_sum_by_account(self.corrections[number]).items()))
            for number in sorted(corrected_numbers)
        ]
        return blake3(msgspec.json.encode([file_hash, totals])).hexdigest() if totals else file_hash

    def copy_paid_totals(self) -> "PayoutBook":
        """Return a book without withdrawals, which suffices for `is_next_batch`."""
        book = PayoutBook(self._network_id, ())
        book._paid_totals = self._paid_totals.copy()
        return book

    def sort_payments(self, payments: list[Payment]) -> list[Payment]:
        """Return the exported order, or `payments` if their ids do not continue the paid totals."""
        payments_by_id = {payment.payment_id: payment for payment in payments}
        sorted_payments = []
        for account_id in sorted({payment.account_id for payment in payments}):
            offset = self._paid_totals[account_id]
            while payment := payments_by_id.pop(self._compute_payment_id(account_id, offset), None):
                sorted_payments.append(payment)
                offset += payment.amount
        return sorted_payments if len(sorted_payments) == len(payments) else payments

    def is_next_batch(self, payments: Sequence[Payment]) -> bool:
        """Whether `payments` exist, and their ids continue the paid totals of this network."""
        amounts: Counter[str] = Counter()
        for payment in payments:
            offset = self._paid_totals[payment.account_id] + amounts[payment.account_id]
            if payment.payment_id != self._compute_payment_id(payment.account_id, offset):
                return False
            amounts[payment.account_id] += payment.amount
        return bool(payments)

    def _compute_payment_id(self, account_id: str, offset: int) -> str:
        return "pay-" + blake3(f"{self._network_id}/{account_id}/{offset}".encode()).hexdigest(16)


async def export_payouts(
    operator: Operator,
    number: int,
    *,
    is_confirmed_unpaid: bool = False,
    paid_paths: Sequence[Path] = (),
    paid_total: int | None = None,
    output_path: Path | None = None,
) -> PayoutExport:
    """Return batch `number`, and record it if it is the next one. Repetitions return the same.

    The caller names the number, because only the payment system knows which batches it has had.
    After the ledger may have lost entries, the first new batch needs `is_confirmed_unpaid`, and
    `paid_paths`, the payment system's files of the batches directly before `number`, in order.
    Lost batches without a hash file, and `paid_paths` that differ from the ledger's batches, need
    `paid_total`, their sum according to the payment system.
    `output_path` is only read: a file that the caller would overwrite can prove a lost batch.
    """
    if len(paid_paths) >= number:
        raise PayoutError(
            f"Got {len(paid_paths)} --paid-file, but {number - 1} batches precede batch {number}."
        )
    paths_by_number = dict(enumerate(paid_paths, number - len(paid_paths)))
    # Before the ledger is read, which then has the batch that a concurrent export wrote there.
    rows = scan_payments(output_path) if output_path else {}
    async with operator.connect() as client:
        exporter = _Exporter(operator, client, paths_by_number, paid_total, output_path, rows)
        try:
            return await exporter.export_batch(number, is_confirmed_unpaid)
        except RequestError as error:
            if error.code is not ErrorCode.STATE_CONFLICT:
                raise
            # Another machine has recorded that number in the meantime.
            return await exporter.export_batch(number, is_confirmed_unpaid)


class _Exporter:
    def __init__(
        self,
        operator: Operator,
        client: NetworkClient,
        paid_paths: dict[int, Path],
        paid_total: int | None,
        output_path: Path | None,
        output_rows: dict[str, ScannedRow],
    ) -> None:
        self._output_rows = output_rows
        self._paid_paths = paid_paths
        self._paid_total = paid_total
        self._output_path = output_path
        self._operator = operator
        self._client = client
        self._archive_directory = operator.directory / _ARCHIVE_DIRECTORY
        self._hold_path = operator.directory / PAYOUT_HOLD_FILE

    async def export_batch(self, number: int, is_confirmed_unpaid: bool) -> PayoutExport:
        """Make every check before the first request, so that a refusal records nothing."""
        is_held = await self._fetch_hold_state()
        batches = await _read_pages(self._client.get_payout_batches)
        withdrawals = await _read_pages(self._client.get_withdrawals)
        self._require_known_output(PayoutBook(self._client.network_id, withdrawals), batches)
        book = PayoutBook(self._client.network_id, withdrawals)
        for batch in batches[:number]:
            recorded_payments = self._recover_payments(book, batch)
            payments = self._add_paid_batch(book, batch.number, recorded_payments)
            self._require_same_output_amounts(batch.number, payments)
            self._save_batch(batch.number, recorded_payments)
        uncovered_numbers = book.list_uncovered_corrections()
        new_corrections = {
            item: book.corrections[item]
            for item in uncovered_numbers
            if not self._get_correction_path(item).exists()
        }
        if number <= len(batches):
            self._defer_corrections(book, batches, number, list(new_corrections))
            self._save_corrections(book)
            return PayoutExport(number, False, payments)

        required_numbers = range(_find_last_new_number(batches), number)
        self._refuse_corrections(
            [item for item in uncovered_numbers if not is_held or item not in required_numbers],
            len(batches),
        )
        lost_batches = self._load_lost_batches(book, len(batches) + 1, number)
        self._require_paid_total(lost_batches, new_corrections, book)
        self._require_known_payments(lost_batches, withdrawals)
        lost_records = []
        for current in filter(lambda item: item <= number, lost_batches):
            # A restore has removed the batch. It pays no further withdrawal of this ledger.
            lost_records.append(book.create_batch(current, lost_batches[current]))
            payments = self._add_paid_batch(book, current, lost_batches[current])
        if number not in lost_batches:
            payments = book.list_due_payments(len(withdrawals))
            if is_held:  # An empty batch repeats nothing, but it also depends on the paid files.
                self._require_confirmation(required_numbers, is_confirmed_unpaid or not payments)

        self._save_corrections(book)  # First, because the ledger does not have their rows.
        for batch in lost_records:
            await self._record_batch(batch, PayoutOrigin.ARCHIVED)
            self._save_batch(batch.number, lost_batches[batch.number])
        if is_new := number not in lost_batches and bool(payments):
            batch = book.create_batch(number, payments)
            await self._record_new_batch(batch, required_numbers, is_confirmed_unpaid)
            self._save_batch(number, payments)
        return PayoutExport(number, is_new, payments)

    async def _fetch_hold_state(self) -> bool:
        if self._hold_path.exists():
            return True
        if (is_held := (await self._client.get_status()).are_payouts_held) is not None:
            return is_held
        is_held, start = False, GENESIS_INDEX
        while entries := await self._client.get_ledger(start):
            for event in (event for entry in entries for event in entry.events):
                if isinstance(event, PayoutHoldChanged):
                    is_held = event.is_held
            start += len(entries)
        return is_held

    def _add_paid_batch(
        self, book: PayoutBook, number: int, payments: list[Payment]
    ) -> list[Payment]:
        """Add `payments` to `book`, or the correction that replaces them, and return those rows.

        Later batches depend only on each account's total, so other rows are no correction.
        """
        stored_path = self._get_correction_path(number)
        path = stored_path if stored_path.exists() else self._paid_paths.get(number)
        if path is not None:
            paid_payments = book.sort_payments(decode_payments(number, path.read_bytes(), path))
            if difference := self._describe_paid_difference(number, paid_payments, str(path)):
                raise PayoutError(
                    f"{difference} An earlier export stored the second file as the paid batch "
                    f"{number}. Pass the file that was paid, or delete the second if it was not."
                )
            if _sum_by_account(paid_payments) != _sum_by_account(payments):
                self._require_next_batch(book, number, paid_payments, path)
                book.replaced_payments[number] = payments
                book.corrections[number] = payments = paid_payments
        if book.corrections and not book.is_next_batch(payments):
            book.discontinuous_numbers.add(number)
        book.record_payments(payments)
        return payments

    def _defer_corrections(
        self, book: PayoutBook, batches: list[PayoutBatch], number: int, new_numbers: list[int]
    ) -> None:
        """Refuse to repeat batch `number` if a correction is new, or contradicts its rows."""
        if not new_numbers and number not in book.discontinuous_numbers:
            return
        for batch in batches[number:]:  # It can cover a correction, or ignore it.
            self._add_paid_batch(book, batch.number, self._recover_payments(book, batch))
        uncovered_numbers, last_number = book.list_uncovered_corrections(), len(batches)
        self._refuse_corrections(
            [item for item in uncovered_numbers if item < _find_last_new_number(batches)],
            last_number,
        )
        is_discontinuous = any(
            item > min(uncovered_numbers, default=last_number)
            for item in book.discontinuous_numbers
        )
        for item in uncovered_numbers if is_discontinuous else new_numbers:
            text = f"{self._get_paid_path(item)} differs from the ledger's batch {item}."
            next_step = (
                f"export batch {last_number + 1} with"
                f"{_format_paid_options(range(item, last_number + 1))}, where FILE_N is your "
                "payment system's copy of batch N."
            )
            if is_discontinuous:
                raise PayoutError(
                    f"{text} {_format_payment_stop(item, last_number)} If a file of each of those "
                    f"numbers was paid, settle nothing by hand, and {next_step} Otherwise "
                    + _format_manual_settlement(item, last_number)
                )
            raise PayoutError(
                f"{text} Settle nothing by hand. Once batch {last_number} is paid, {next_step} "
                "To repeat a recorded batch, omit --paid-file."
            )

    def _refuse_corrections(self, numbers: list[int], last_number: int) -> None:
        """An export that did not know a correction may have repeated its payments already."""
        for number in numbers:
            raise PayoutError(
                f"{self._get_paid_path(number)} differs from the ledger's batch {number}, but "
                "payouts are not held, or a later batch was exported without that file. "
                f"{_format_payment_stop(number, last_number)} If the ledger was rolled back, run "
                "`mirelay network accept-restore`. If the refusal remains, "
                + _format_manual_settlement(number, last_number)
            )

    def _get_paid_path(self, number: int) -> Path:
        return self._paid_paths.get(number, self._get_correction_path(number))

    def _save_corrections(self, book: PayoutBook) -> None:
        for number, payments in book.corrections.items():
            if not (path := self._get_correction_path(number)).exists():
                write_file_atomically(path, encode_payments(number, payments))

    def _save_batch(self, number: int, payments: list[Payment]) -> None:
        """The ledger has verified `payments`, so a file of an earlier release gets its hash too."""
        create_directory(self._archive_directory)
        if self._load_hash(number) != (file_hash := compute_file_hash(number, payments).encode()):
            write_file_atomically(self._get_hash_path(number), file_hash)
        if not (path := self._get_path(number)).exists():
            write_file_atomically(path, encode_payments(number, payments))

    def _load_lost_batches(
        self, book: PayoutBook, first_number: int, number: int
    ) -> dict[int, list[Payment]]:
        """Check every file before any is recorded: later ids can reveal an edited earlier file."""
        book, current = book.copy_paid_totals(), first_number
        batches: dict[int, list[Payment]] = {}
        while (payments := self._load_payments(book, current)) is not None:
            self._require_next_batch(book, current, payments, self._get_path(current), batches)
            self._require_stored_hash(current, payments)
            if not self._get_correction_path(current).exists():
                self._require_same_paid_file(current, payments)
            paid_payments = self._add_paid_batch(book, current, payments)
            self._require_same_output_amounts(current, paid_payments)
            batches[current] = payments
            current += 1
        if current < number:
            raise PayoutError(
                f"Batch {number} cannot follow, because the ledger lacks batch {current}. If "
                f"that was exported before the ledger was restored, copy its file to "
                f"{self._get_path(current)}. Otherwise export batch {current}."
            )
        if current == number:
            self._require_no_later_file(number)
        return batches

    def _recover_payments(self, book: PayoutBook, batch: PayoutBatch) -> list[Payment]:
        payments = book.list_due_payments(batch.withdrawal_count)
        archived = self._load_payments(book, batch.number)
        payments = payments if archived is None else archived
        if book.verify_batch(batch, payments):
            return payments
        path = self._get_path(batch.number)
        if archived is None:
            raise PayoutError(
                f"Batch {batch.number} was exported before the ledger was restored. Copy its file "
                f"to {path}.{_CORRECTION_HINT * (batch.number > 1)}"
            )
        self._require_next_batch(book, batch.number, archived, path)
        raise PayoutError(
            f"{path} differs from the ledger's batch {batch.number}, so that number was exported "
            f"again after a restore. Move the file out of {self._archive_directory}. If it was "
            f"paid, pass it with --paid-file.{_CORRECTION_HINT * (batch.number > 1)}"
        )

    def _require_next_batch(
        self,
        book: PayoutBook,
        number: int,
        payments: list[Payment],
        path: Path,
        unrecorded_numbers: Iterable[int] = (),
    ) -> None:
        if not book.is_next_batch(payments):
            file_names = ", ".join(map(get_file_name, unrecorded_numbers))
            raise PayoutError(
                f"{path} is not batch {number} of this network: it has no "
                f"payments, or a payment_id does not follow from network {self._client.network_id} "
                "and the earlier batches. Replace it with the file that was exported for this one."
                + (f" If it is that file, replace the earlier {file_names}." if file_names else "")
                + _CORRECTION_HINT * (number > 1)
            )

    def _require_stored_hash(self, number: int, payments: list[Payment]) -> None:
        """No `payment_id` covers the last rows, an account's last amount or a reference."""
        hash_path, file_hash = self._get_hash_path(number), compute_file_hash(number, payments)
        if self._load_hash(number) not in (None, file_hash.encode()):
            raise PayoutError(
                f"{self._get_path(number)} is not batch {number} as it was exported: "
                f"its hash is not the one in {hash_path}. Replace it with the file that was paid. "
                f"If it is that file, delete {hash_path}."
            )

    def _require_paid_total(
        self,
        lost_batches: dict[int, list[Payment]],
        corrections: dict[int, list[Payment]],
        book: PayoutBook,
    ) -> None:
        """A file without its last rows is a valid batch, so only another source can verify it."""
        batches = corrections | {
            number: rows for number, rows in lost_batches.items() if self._load_hash(number) is None
        }
        total = sum(payment.amount for rows in batches.values() for payment in rows)
        if not batches or total == self._paid_total:
            return
        if corrections:
            number = min(corrections)
            difference = self._describe_paid_difference(
                number, book.replaced_payments[number], f"the ledger's batch {number}"
            )
            raise PayoutError(
                f"{difference} If that file was paid, its number was exported in two histories of "
                "the ledger. To continue from the paid files, repeat the command with --paid-total "
                "CREDITS, the sum that your payment system, not the files, shows for these "
                f"batches: {', '.join(map(str, batches))}. Settle nothing by hand."
                + (
                    ""
                    if self._paid_total is None
                    else f" Their files do not add up to --paid-total {self._paid_total}."
                )
            )
        file_names = ", ".join(map(get_file_name, batches))
        if self._paid_total is not None:
            raise PayoutError(
                f"The amounts in {file_names} do not add up to --paid-total {self._paid_total}. "
                f"Put the files that were paid into {self._archive_directory}."
            )
        raise PayoutError(
            f"Cannot verify {file_names} in {self._archive_directory}: the restored ledger lacks "
            "the hash, and a missing row would be paid again. Copy the .blake3 file of the same "
            "name from the operator directory that made the export. If there is none, repeat the "
            "command with --paid-total CREDITS, the sum that your payment system, not the file, "
            "shows for the batches named here. Remove the file of a batch that was never paid."
        )

    def _require_known_payments(
        self, batches: dict[int, list[Payment]], withdrawals: list[Withdrawal]
    ) -> None:
        """Without a hash file, a row that `withdrawals` do not confirm must be in the paid file."""
        if not (numbers := [number for number in batches if self._load_hash(number) is None]):
            return
        book = PayoutBook(self._client.network_id, withdrawals)
        ledger_rows = {item.payment_id: item for item in book.list_due_payments(len(withdrawals))}
        for number in numbers:
            paid_rows = set(self._load_paid_file(number) or ())
            for row in batches[number]:
                expected = ledger_rows.get(row.payment_id)
                if row == expected or row in paid_rows:
                    continue
                next_number = max(batches) + 1
                options = _format_paid_options(range(number, next_number))
                evidence = (
                    f"the ledger's withdrawal has amount={expected.amount} and payout_reference="
                    f"{expected.payout_reference!r}"
                    if expected
                    else "neither a withdrawal in the ledger nor a --paid-file has that row"
                )
                raise PayoutError(
                    f"{self._get_path(number)} has amount={row.amount} and payout_reference="
                    f"{row.payout_reference!r} for {row.payment_id}, but {evidence}. Replace it "
                    "with the file that was paid. If it is that file, the restore lost the "
                    f"withdrawal: export batch {next_number} with{options}, where FILE_N is your "
                    "payment system's copy of batch N."
                )

    def _require_known_output(self, book: PayoutBook, batches: list[PayoutBatch]) -> None:
        """The output file may be overwritten only if each of its payments has another record."""
        unknown_ids = set(self._output_rows)
        for path in self._archive_directory.glob("payouts-*.csv") if unknown_ids else ():
            unknown_ids.difference_update(scan_payments(path))
        for batch in batches:
            if not unknown_ids:
                break
            self._add_paid_batch(
                book, batch.number, payments := self._recover_payments(book, batch)
            )
            unknown_ids -= {payment.payment_id for payment in payments}
        if unknown_ids:
            first_number = min(self._output_rows[item].number for item in unknown_ids)
            if 0 < first_number <= len(batches):
                raise PayoutError(
                    f"{self._output_path} holds a batch {first_number} with payments that the "
                    f"ledger's batch {first_number} lacks. Keep that file if it was paid, and "
                    "choose another output path."
                )
            number = max(len(batches) + 1, first_number)
            raise PayoutError(
                f"{self._output_path} holds a batch {number} that the ledger lacks. If your "
                f"payment system has had it from this network, move it to {self._get_path(number)}"
                ". Otherwise remove it, or choose another output path."
            )

    def _require_same_output_amounts(self, number: int, payments: list[Payment]) -> None:
        """Two histories of the ledger can have different rows and amounts under one `number`."""
        payment_ids = {payment.payment_id for payment in payments}
        if not any(
            row.number == number or (not row.is_valid and payment_id in payment_ids)
            for payment_id, row in self._output_rows.items()
        ):
            return
        for payment in payments:
            if (row := self._output_rows.get(payment.payment_id)) is None:
                raise PayoutError(
                    f"{self._output_path} holds a batch {number} that lacks {payment.payment_id} "
                    f"with amount={payment.amount}. Keep that file if it was paid, and choose "
                    "another output path."
                )
            if row.amount != payment.amount:
                amount = f"amount={row.amount}" if row.amount else "no readable amount"
                raise PayoutError(
                    f"{self._output_path} has {amount} for {payment.payment_id}, but batch "
                    f"{number} has amount={payment.amount}. Keep that file if it was paid, and "
                    "choose another output path."
                )

    def _require_no_later_file(self, number: int) -> None:
        for path in self._archive_directory.glob("payouts-*.csv"):
            suffix = path.stem.removeprefix("payouts-")
            if suffix.isdecimal() and int(suffix) > number:
                raise PayoutError(
                    f"{path} exists, so batch {number} was exported before the ledger was "
                    f"restored. Copy its file to {self._get_path(number)}."
                )

    def _require_same_paid_file(self, number: int, payments: list[Payment]) -> None:
        if difference := self._describe_paid_difference(
            number, payments, str(self._get_path(number))
        ):
            raise PayoutError(
                f"{difference} If the first file was paid, copy it over the second, and delete "
                f"{self._get_hash_path(number)}."
            )

    def _describe_paid_difference(
        self, number: int, payments: list[Payment], source: str
    ) -> str | None:
        """Name the first account whose total in `payments` differs from that in the paid file."""
        if (paid_payments := self._load_paid_file(number)) is None:
            return None
        paid_totals, totals = _sum_by_account(paid_payments), _sum_by_account(payments)
        for account_id in paid_totals | totals:
            if paid_totals[account_id] != totals[account_id]:
                return (
                    f"{self._paid_paths[number]} pays {paid_totals[account_id]} credits to account "
                    f"{account_id}, and {source} pays {totals[account_id]}."
                )
        return None

    def _load_paid_file(self, number: int) -> list[Payment] | None:
        if (path := self._paid_paths.get(number)) is None:
            return None
        if path.resolve().parent == self._archive_directory.resolve():
            raise PayoutError(
                f"--paid-file {path} does not show what was paid, because {path.parent} also "
                "stores batches that were only exported. Pass your payment system's copy."
            )
        return decode_payments(number, path.read_bytes(), path)

    async def _record_new_batch(
        self, batch: PayoutBatch, required_numbers: range, is_confirmed_unpaid: bool
    ) -> None:
        if not self._hold_path.exists():
            try:
                await self._record_batch(batch, PayoutOrigin.NEW)
                return
            except RequestError as error:
                if error.code is not ErrorCode.PAYOUTS_HELD:
                    raise
        self._require_confirmation(required_numbers, is_confirmed_unpaid)  # A hold can be new.
        await self._record_batch(batch, PayoutOrigin.CONFIRMED)
        self._hold_path.unlink(missing_ok=True)

    def _require_confirmation(self, required_numbers: range, is_confirmed: bool) -> None:
        if is_confirmed and all(item in self._paid_paths for item in required_numbers):
            return
        number, options = required_numbers.stop, _format_paid_options(required_numbers)
        text = (
            "Payouts are held after a restore or a reboot of most replicas, so batch "
            f"{number} may have been exported already. If your payment system has had it, copy "
            f"its file to {self._get_path(number)}. Otherwise repeat the command with "
            f"--confirm-unpaid{options}."
        )
        if options:
            text += (
                " FILE_N is the file that your payment system paid as batch N. Do not take it "
                "from a backup, which can have another batch of that number."
            )
        raise PayoutError(text)

    async def _record_batch(self, batch: PayoutBatch, origin: PayoutOrigin) -> None:
        await self._client.submit_request(self._operator.key, RecordPayouts(batch, origin))

    def _load_payments(self, book: PayoutBook, number: int) -> list[Payment] | None:
        if not (path := self._get_path(number)).exists():
            return None
        return book.sort_payments(decode_payments(number, path.read_bytes(), path))

    def _load_hash(self, number: int) -> bytes | None:
        path = self._get_hash_path(number)
        return path.read_bytes().removeprefix(codecs.BOM_UTF8).strip() if path.exists() else None

    def _get_hash_path(self, number: int) -> Path:
        return self._get_path(number).with_suffix(".blake3")

    def _get_correction_path(self, number: int) -> Path:
        return self._get_path(number).with_suffix(".paid.csv")

    def _get_path(self, number: int) -> Path:
        return self._archive_directory / get_file_name(number)


def _find_last_new_number(batches: list[PayoutBatch]) -> int:
    """Return the last batch that was not recorded from a lost batch's file, or 1.

    Its export implies that its predecessors were paid. It and its successors may never have been,
    so another history of the ledger can have paid other batches under their numbers.
    """
    count = batches[-1].withdrawal_count if batches else 0  # A lost batch does not raise it.
    return next((batch.number for batch in batches if batch.withdrawal_count == count), 1)


def _format_paid_options(numbers: range) -> str:
    return "".join(f" --paid-file FILE_{number}" for number in numbers)


def _format_batch_range(first_number: int, last_number: int) -> str:
    if first_number == last_number:
        return f"batch {first_number}"
    return f"batches {first_number} to {last_number}"


def _format_payment_stop(first_number: int, last_number: int) -> str:
    batches = _format_batch_range(first_number, last_number)
    return f"Pay no further file of {batches}, because it can repeat paid credits."


def _format_manual_settlement(first_number: int, last_number: int) -> str:
    """Cover every later batch: an unpaid one can repeat credits of the paid file too."""
    batches = _format_batch_range(first_number, last_number)
    return (
        f"move the differing file away, and export {batches} to other paths, without paying them. "
        "Then settle each account's difference between the sum of those exports and all that your "
        f"payment system has paid for batch {first_number} and every later one, including batches "
        "that the ledger lacks and earlier settlements, under new idempotency keys. From then on, "
        "treat those exports as paid and pass them as --paid-file, or the difference is paid "
        f"again. Continue with batch {last_number + 1}."
    )


def _sum_by_account(payments: Iterable[Payment]) -> Counter[str]:
    totals: Counter[str] = Counter()
    for payment in payments:
        totals[payment.account_id] += payment.amount
    return totals


async def _read_pages(read_page: Callable[[int], Awaitable[list[T]]]) -> list[T]:
    items: list[T] = []
    while page := await read_page(len(items)):
        items += page
    return items
